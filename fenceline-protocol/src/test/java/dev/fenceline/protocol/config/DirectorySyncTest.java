package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncTest {
  @Test
  void syncsEveryKeyAndEachDirectoryThatLeadsToIt(@TempDir Path parent) throws IOException {
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 15_900), Map.of());
    Path root = Files.createDirectory(parent.resolve("root"));
    Path recordingFile = parent.resolve("syncs.jfr");
    List<Principal> members = List.of(Principal.ofCoordinator(0));
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ClusterDirectory directory = generator.writeTo(root.resolve("clusters/first"));
      generator.writeBundle(root.resolve("hosts/a"), members);
      directory.copyKeys(
          ClusterDirectory.ofConfig(root.resolve("members/b"), generator.getConfig()), members);
      recording.dump(recordingFile);
    }

    // The cluster file is written with O_SYNC, which has no event.
    try (Stream<Path> paths = Files.walk(root)) {
      assertThat(RecordingFile.readAllEvents(recordingFile))
          .extracting(event -> event.getString("path"))
          .containsAll(
              paths.filter(path -> !path.endsWith("cluster.json")).map(Path::toString).toList());
    }
  }
}
