package dev.fenceline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OverlayStateTest {
  private static final int KEY_COUNT = 40;

  @Test
  void readsLikeAStateThatHasTheSameChanges() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var base = new MemoryRows();
      var expected = new MemoryRows();
      for (int key = 0; key < KEY_COUNT; key += 1 + random.nextInt(3)) {
        base.put(createKey(key), new byte[] {-1});
        expected.put(createKey(key), new byte[] {-1});
      }
      var overlay = new OverlayState(base);
      for (byte step = 0; step < 20; step++) {
        int operation = random.nextInt(4);
        int key = random.nextInt(KEY_COUNT);
        int endKey = key + random.nextInt(8);
        for (Checkpoint.Writer writer : List.of(expected, overlay)) {
          switch (operation) {
            case 0 -> writer.delete(createKey(key));
            case 1 -> writer.deleteRange(createKey(key), createKey(endKey));
            default -> writer.put(createKey(key), new byte[] {step});
          }
        }
        int probe = random.nextInt(KEY_COUNT);
        int limit = 1 + random.nextInt(KEY_COUNT);
        assertThat(overlay.get(createKey(probe))).isEqualTo(expected.get(createKey(probe)));
        assertThat(listRows(overlay, probe, limit)).isEqualTo(listRows(expected, probe, limit));
      }
    }
  }

  private static List<String> listRows(StateReader state, int fromKey, int limit) {
    List<String> rows = new ArrayList<>();
    state.scan(
        createKey(fromKey),
        createKey(KEY_COUNT),
        (key, value) -> rows.add(key[1] + "=" + value[0]) && rows.size() < limit);
    return rows;
  }

  private static byte[] createKey(int number) {
    return new byte[] {1, (byte) number};
  }
}
