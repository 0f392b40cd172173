package dev.fenceline.doubles;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;

/** A connection that records what a node sends. A subclass can deliver the frames instead. */
public class RecordingConnection implements Connection {
  public final List<Frame> frames = new ArrayList<>();
  private final Principal peer;

  public RecordingConnection(Principal peer) {
    this.peer = peer;
  }

  @Override
  public Principal getPeer() {
    return peer;
  }

  @Override
  public boolean send(Frame frame) {
    return isConnected() && frames.add(frame);
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public boolean isWritable() {
    return isConnected();
  }

  @Override
  public void close() {}
}
