package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlobListingTest {
  @Test
  void collectsTheShareOfFilesWhoseLiveBytesFit() {
    String line = "blob_file_number: 8 total_blob_bytes: 150 checksum: 0 garbage_blob_bytes: 50\n";
    assertThat(BlobCollection.computeAgeCutoff(line.repeat(10), 199)).isEqualTo(0.1);
  }

  @Test
  void collectsNothingIfTheListingHasAnUnknownFormat() {
    assertThat(BlobCollection.computeAgeCutoff("blob 8: 150 bytes\n", 100)).isZero();
  }
}
