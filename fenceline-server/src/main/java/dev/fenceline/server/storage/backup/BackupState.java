package dev.fenceline.server.storage.backup;

import dev.fenceline.engine.restore.StateExport;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.StatePage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The unverified rows of a backup, as the acceptance of a restore reads them. */
public final class BackupState {
  /** Receives the pages in order. */
  public interface PageVisitor {
    void visitPage(StatePage page) throws IOException;
  }

  /** The state after an earlier block. */
  public static final class Rewound {
    private final StateExport export;

    private Rewound(StateExport export) {
      this.export = export;
    }

    public long getSequence() {
      return export.getSequence();
    }

    public void visitPages(PageVisitor visitor) throws IOException {
      export.visitPages(visitor::visitPage);
    }
  }

  private final StateReader rows;

  public BackupState(StateReader rows) {
    this.rows = rows;
  }

  public long getPrunedSequence() {
    return KeySpace.loadEngineRow(rows).getRetention().getPrunedSequence();
  }

  /** Returns the results of the block with {@code sequence}, unless they are pruned. */
  public @Nullable BlockResults findResults(long sequence) throws IOException {
    byte[] row = rows.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence));
    return row == null ? null : BlockResults.parseFrom(row);
  }

  /** Requires the blocks after the restore point of {@code plan}. */
  public Rewound rewindState(CertificateVerifier verifier, GroupPlan plan) {
    return new Rewound(new StateExport(verifier, rows, plan));
  }
}
