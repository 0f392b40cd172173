package dev.fenceline.client;

import dev.fenceline.client.internal.ClientNode;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;

/**
 * A client on a caller's {@link Environment}: deterministic, with no thread or clock of its own.
 * The caller delivers the network events. The simulator runs the client in this form.
 */
public interface ClientEndpoint extends FencelineClient, Endpoint {
  /** Creates a client for the principal of the environment's keyring. */
  static ClientEndpoint create(Environment environment, ClientOptions options) {
    return new ClientNode(environment, options, fork -> {}, () -> {});
  }
}
