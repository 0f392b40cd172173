package dev.fenceline.cli;

import dev.fenceline.cli.audit.AuditCommand;
import dev.fenceline.cli.bench.BenchCommand;
import dev.fenceline.cli.bench.BenchmarkCommand;
import dev.fenceline.cli.bench.DemoCommand;
import dev.fenceline.cli.cluster.ClusterCommand;
import dev.fenceline.cli.decision.DecisionCommand;
import dev.fenceline.cli.decision.GroupCommand;
import dev.fenceline.cli.decision.LeaseCommand;
import dev.fenceline.cli.decision.ResourceCommand;
import dev.fenceline.cli.ledger.ExternalServiceCommand;
import dev.fenceline.cli.ledger.LedgerCommand;
import dev.fenceline.cli.membership.MemberCommand;
import dev.fenceline.cli.membership.TerminalCommand;
import dev.fenceline.cli.membership.ZoneCommand;
import dev.fenceline.cli.replica.BackupCommand;
import dev.fenceline.cli.replica.ReplicaCommand;
import dev.fenceline.cli.replica.RestoreCommand;
import dev.fenceline.cli.train.TrainCommand;
import dev.fenceline.cli.verify.CertificateCommand;
import dev.fenceline.cli.verify.CheckCommand;
import java.util.ArrayList;
import java.util.List;

/** The subcommands of {@code fenceline}, in the order of its help text. */
final class Subcommands {
  static final List<Class<?>> CLASSES = listClasses();

  private Subcommands() {}

  private static List<Class<?>> listClasses() {
    List<Class<?>> classes = new ArrayList<>();
    // Demonstration and load.
    classes.add(DemoCommand.class);
    classes.add(BenchmarkCommand.class);
    classes.add(BenchCommand.class);

    // Running a cluster.
    classes.add(ClusterCommand.class);
    classes.add(TrainCommand.class);
    classes.add(GroupCommand.class);
    classes.add(MemberCommand.class);
    classes.add(TerminalCommand.class);
    classes.add(ZoneCommand.class);

    // Replicas and their data.
    classes.add(ReplicaCommand.class);
    classes.add(BackupCommand.class);
    classes.add(RestoreCommand.class);

    // Decisions and resources.
    classes.add(DecisionCommand.class);
    classes.add(ResourceCommand.class);
    classes.add(LeaseCommand.class);
    classes.add(GatewayCommand.class);

    // The external service and verification.
    classes.add(LedgerCommand.class);
    classes.add(ExternalServiceCommand.class);
    classes.add(CheckCommand.class);
    classes.add(CertificateCommand.class);
    classes.add(AuditCommand.class);

    // Simulation.
    classes.add(SimulateCommand.class);
    classes.add(FaultyReplicaCommand.class);

    return List.copyOf(classes);
  }
}
