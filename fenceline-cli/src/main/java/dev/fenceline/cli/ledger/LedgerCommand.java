package dev.fenceline.cli.ledger;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.ledger.GroupLedger;
import dev.fenceline.ledger.LedgerService;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one shard of the external service. */
@Command(
    name = "ledger",
    description = "Run one shard of the simulated lease-and-ledger service in the foreground.")
public final class LedgerCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "The shard's consumer index.")
  int index;

  @Option(
      names = "--record-retention-seconds",
      paramLabel = "S",
      description =
          "How long the record keeps a delivery. Default: the cluster's retention_seconds.")
  @Nullable Long recordRetentionSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    long retentionSeconds =
        Objects.requireNonNullElse(
            recordRetentionSeconds, directory.getConfig().getSetting(Setting.RETENTION_SECONDS));
    try {
      Setting.RETENTION_SECONDS.checkValue(retentionSeconds);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
    ReplacedShard.recoverIfMarked(directory, Principal.ofConsumer(index));
    ProcessFile.acquire(directory, Principal.ofConsumer(index));
    var options = new GroupLedger.Options(Duration.ofSeconds(retentionSeconds));
    try (LedgerService service = LedgerService.start(directory, index, options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(service::close));
      ProcessFile.markListening(directory, Principal.ofConsumer(index));
      service.getTermination().join();
    }
    return 0;
  }
}
