package dev.fenceline.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.UserPrincipal;

/** Gives what root has written in a data root to the services' user, which owns that directory. */
final class DataOwnership {
  private static final String ROOT_USER = "root";

  /** A data root may also hold the files of other programs. */
  private static final String OWN_ENTRIES =
      "{replica-*,consumer-*,coordinator-*,membership.json*,evidence}";

  private DataOwnership() {}

  /** Does nothing unless this process runs as root, and another user owns {@code dataRoot}. */
  static void transferFiles(Path dataRoot) throws IOException {
    if (!ROOT_USER.equals(System.getProperty("user.name")) || !Files.isDirectory(dataRoot)) {
      return;
    }
    UserPrincipal owner = Files.getOwner(dataRoot);
    if (!ROOT_USER.equals(owner.getName())) {
      try (var entries = Files.newDirectoryStream(dataRoot, OWN_ENTRIES)) {
        transferEntries((SecureDirectoryStream<Path>) entries, owner);
      }
    }
  }

  /** Each name is relative to an open directory, so a service cannot redirect it with a link. */
  private static void transferEntries(SecureDirectoryStream<Path> entries, UserPrincipal owner)
      throws IOException {
    for (Path entry : entries) {
      Path name = entry.getFileName();
      try {
        var view = entries.getFileAttributeView(name, PosixFileAttributeView.class, NOFOLLOW_LINKS);
        PosixFileAttributes attributes = view.readAttributes();
        if (attributes.isDirectory()) {
          try (var children = entries.newDirectoryStream(name, NOFOLLOW_LINKS)) {
            transferEntries(children, owner);
          }
        }
        if ((attributes.isDirectory() || attributes.isRegularFile())
            && ROOT_USER.equals(attributes.owner().getName())) {
          view.setOwner(owner);
        }
      } catch (NoSuchFileException _) {
        // A running service has removed it.
      }
    }
  }
}
