package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.cli.cluster.SiteAssignments;
import dev.fenceline.cli.cluster.Sites;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Signs the sites of a cluster that was created without them, or whose hosts have moved. */
@Command(name = "set-sites", description = "Record the site of each host in the membership log.")
public final class SetSitesCommand extends ChangeCommand {
  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "A host list as for `cluster init`, with site=NAME for every replica host.")
  Path hostFile;

  @Override
  void publishChanges(OperatorSession session) throws IOException {
    for (MembershipChange.Builder change :
        SiteAssignments.createChanges(session.getConfig(), hostFile)) {
      session.publishChange(change, null);
    }
    printLine(Sites.describeTolerance(session.getConfig()));
  }
}
