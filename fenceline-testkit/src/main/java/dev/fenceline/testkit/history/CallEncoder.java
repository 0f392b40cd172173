package dev.fenceline.testkit.history;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Writes history lines. {@link CallParser} is its inverse. */
final class CallEncoder implements CallWriter {
  private final JsonGenerator output;
  private final boolean isCompact;

  CallEncoder(JsonGenerator output, boolean isCompact) {
    this.output = output;
    this.isCompact = isCompact;
    output.setRootValueSeparator(null);
  }

  @Override
  public void writeHeader(HistoryHeader header) throws IOException {
    startLine("header");
    output.writeNumberField("format_version", HistoryHeader.FORMAT_VERSION);
    output.writeStringField("run_id", header.runId());
    output.writeNumberField("origin_unix_us", header.originUnixMicros());
    output.writeNumberField("clock_tolerance_ms", header.clockToleranceMillis());
    output.writeBooleanField("is_compact", header.isCompact());
    endLine();
  }

  @Override
  public void writeFooter(long callCount) throws IOException {
    startLine("footer");
    output.writeNumberField("call_count", callCount);
    endLine();
  }

  @Override
  public void writeCall(Call call) throws IOException {
    switch (call) {
      case Call.Launch launch -> {
        startCall("launch", call);
        writeDecision(launch.decision());
        writeBranches(launch.branches(), branch -> false);
        writeError(launch.error());
      }
      case Call.Commit commit -> writeCommit(commit);
      case Call.Abort abort -> {
        startCall("abort", call);
        writeDecision(abort.decision());
        writeOutcome(abort.outcome());
      }
      case Call.ReadOutcome read -> {
        startCall("read_outcome", call);
        writeDecision(read.decision());
        writeOutcome(read.outcome());
      }
      case Call.ReadResource read -> writeResourceRead(read);
      case Call.ReadHistory read -> writeHistoryRead(read);
    }
    endLine();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void writeCommit(Call.Commit commit) throws IOException {
    startCall("commit", commit);
    writeDecision(commit.decision());
    output.writeNumberField("launch_start_ns", commit.launchStartNanos());
    writeBranches(commit.branches(), commit::canHaveCommitted);
    writeOutcome(commit.outcome());
  }

  private void writeResourceRead(Call.ReadResource read) throws IOException {
    startCall("read_resource", read);
    output.writeStringField("resource", read.query().getResource());
    output.writeNumberField("from", read.query().getFrom());
    output.writeNumberField("to", read.query().getTo());
    output.writeNumberField("lease_limit", read.query().getLeaseLimit());
    writeError(read.error());
    ResourceAnswer answer = read.answer();
    if (answer == null) {
      return;
    }
    output.writeNumberField("version", answer.getVersion());
    output.writeNumberField("balance", answer.getBalance());
    output.writeArrayFieldStart("leases");
    for (LeaseRecord lease : answer.getLeasesList()) {
      output.writeStartObject();
      output.writeNumberField("start", lease.getStart());
      output.writeNumberField("end", lease.getEnd());
      output.writeStringField("holder", lease.getHolder());
      output.writeEndObject();
    }
    output.writeEndArray();
    if (answer.getBlockedWindowsCount() > 0) {
      output.writeArrayFieldStart("blocked_windows");
      for (BlockedWindow window : answer.getBlockedWindowsList()) {
        output.writeStartObject();
        output.writeNumberField("start", window.getStart());
        output.writeNumberField("end", window.getEnd());
        output.writeEndObject();
      }
      output.writeEndArray();
    }
    output.writeBooleanField("has_more", answer.getHasMoreLeases());
  }

  private void writeHistoryRead(Call.ReadHistory read) throws IOException {
    startCall("read_history", read);
    output.writeStringField("resource", read.query().getResource());
    output.writeNumberField("from_version", read.query().getFromVersion());
    output.writeNumberField("limit", read.query().getLimit());
    writeError(read.error());
    HistoryAnswer answer = read.answer();
    if (answer == null) {
      return;
    }
    output.writeArrayFieldStart("records");
    for (HistoryRecord entry : answer.getRecordsList()) {
      output.writeStartObject();
      output.writeNumberField("version", entry.getVersion());
      writeDecision(entry.getDecision());
      output.writeStringField("branch_id", Digests.formatHex(entry.getBranchId()));
      output.writeNumberField("commit_timestamp", entry.getCommitTimestamp());
      output.writeFieldName("effects");
      EffectJson.writeEffects(output, PartCodec.decodePart(entry.getEffects().toByteArray()));
      output.writeEndObject();
    }
    output.writeEndArray();
    output.writeBooleanField("has_more", answer.getHasMore());
  }

  private void writeBranches(List<Call.Branch> branches, Predicate<Call.Branch> canCommit)
      throws IOException {
    output.writeArrayFieldStart("branches");
    for (Call.Branch branch : branches) {
      output.writeStartObject();
      output.writeStringField("id", Digests.formatHex(branch.id()));
      if (!branch.effects().isEmpty() && (!isCompact || canCommit.test(branch))) {
        output.writeFieldName("effects");
        EffectJson.writeEffects(output, branch.effects());
      }
      output.writeEndObject();
    }
    output.writeEndArray();
  }

  private void writeOutcome(Call.Outcome outcome) throws IOException {
    output.writeStringField("outcome", outcome.status().name());
    if (outcome.status() == Call.Status.COMMITTED) {
      output.writeStringField("branch_id", Digests.formatHex(outcome.branchId()));
      output.writeNumberField("commit_timestamp", outcome.commitTimestamp());
    }
    if (outcome.certificate() != null) {
      output.writeBinaryField("certificate", outcome.certificate().toByteArray());
    }
    writeError(outcome.error());
  }

  private void writeDecision(DecisionKey decision) throws IOException {
    output.writeStringField("home", decision.getHome());
    output.writeNumberField("date", decision.getDate());
    output.writeStringField("name", decision.getName());
    if (decision.getIsCompensation()) {
      output.writeBooleanField("is_compensation", true);
    }
  }

  private void writeError(String error) throws IOException {
    if (!error.isEmpty()) {
      output.writeStringField("error", error);
    }
  }

  private void startCall(String type, Call call) throws IOException {
    startLine(type);
    output.writeNumberField("coordinator", call.span().coordinator());
    output.writeNumberField("start_ns", call.span().startNanos());
    output.writeNumberField("end_ns", call.span().endNanos());
  }

  private void startLine(String type) throws IOException {
    output.writeStartObject();
    output.writeStringField("type", type);
  }

  private void endLine() throws IOException {
    output.writeEndObject();
    output.writeRaw('\n');
  }
}
