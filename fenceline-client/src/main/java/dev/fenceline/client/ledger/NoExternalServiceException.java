package dev.fenceline.client.ledger;

import java.io.IOException;

/** The cluster has no ledger shard, so a retry fails too until the operator adds one. */
public final class NoExternalServiceException extends IOException {
  private static final long serialVersionUID = 1;

  public NoExternalServiceException() {
    super("the cluster file has no ledger shard, so no service records the state of commands");
  }
}
