package dev.fenceline.server.storage;

import static dev.fenceline.server.storage.StorageFixture.CLUSTER_ID;
import static dev.fenceline.server.storage.StorageFixture.REPLICA;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static dev.fenceline.server.storage.StorageFixture.openDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void treatsOnlyAFormattedDirectoryAsNew() throws IOException {
    try (DataDirectory empty = openDirectory(path.resolve("empty"));
        DataDirectory formatted = formatDirectory(path.resolve("formatted"))) {
      assertThat(empty.isNew()).isFalse();
      assertThat(formatted.isNew()).isTrue();
      formatted.markUsed();
    }
    try (DataDirectory used = openDirectory(path.resolve("formatted"))) {
      assertThat(used.isNew()).isFalse();
    }
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner() throws IOException {
    formatDirectory(path).close();
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));

    openDirectory(path).close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rwx------");
  }

  @Test
  void refusesToFormatTwice() throws IOException {
    formatDirectory(path).close();
    assertThatThrownBy(() -> formatDirectory(path)).hasMessageContaining("not empty");
  }

  @Test
  void rejectsAnotherReplicaClusterOrFormatVersion() throws IOException {
    formatDirectory(path).close();
    assertThatThrownBy(() -> DataDirectory.open(path, CLUSTER_ID, Principal.ofReplica(3, 4)))
        .hasMessageContainingAll("replica-3-5", "expected replica-3-4");
    assertThatThrownBy(() -> DataDirectory.open(path, ByteString.copyFromUtf8("x"), REPLICA))
        .hasMessageContaining("cluster_id");
    Path identity = path.resolve("identity");
    Files.writeString(identity, Files.readString(identity).replace("version=1", "version=4"));
    assertThatThrownBy(() -> openDirectory(path)).hasMessageContaining("format_version");
  }

  @Test
  void rejectsASecondOwner() throws IOException {
    try (DataDirectory _ = formatDirectory(path)) {
      assertThatThrownBy(() -> openDirectory(path)).hasMessageContaining("in use");
    }
  }

  @Test
  void rejectsFilesWithoutAnIdentity() throws IOException {
    Files.createDirectory(path.resolve("log"));
    assertThatThrownBy(() -> openDirectory(path)).hasMessageContaining("no identity file");
  }
}
