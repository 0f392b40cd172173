package dev.fenceline.admin.receipt;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import java.io.IOException;
import java.util.List;

/** The certificates and histories that planners have saved. */
public interface CertificateSource {
  /** Receives an unverified certificate and the name of its file. */
  public interface CertificateVisitor {
    void visitCertificate(String source, Certificate certificate) throws IOException;
  }

  /** Receives a branch that a history names. {@code effects} is empty if the history omits them. */
  public interface BranchVisitor {
    void visitBranch(DecisionKey decision, ByteString branchId, List<Effect> effects);
  }

  void visitCertificates(CertificateVisitor visitor) throws IOException;

  void visitBranches(BranchVisitor visitor) throws IOException;
}
