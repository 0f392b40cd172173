package dev.fenceline.server.storage;

/** A read or write failure, after which the replica must stop. The message names the cause. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StorageException(String operation, Exception cause) {
    super("cannot " + operation + ": " + cause, cause);
  }
}
