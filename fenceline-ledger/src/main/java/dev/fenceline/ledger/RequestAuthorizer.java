package dev.fenceline.ledger;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LedgerRequest;

/** Validates a request to the service, and applies the replicas' rules for reads and streams. */
final class RequestAuthorizer {
  private RequestAuthorizer() {}

  static void checkRequest(ClusterConfig config, Principal sender, LedgerRequest request)
      throws RefusalException {
    try {
      boolean isGranted =
          switch (request.getKindCase()) {
            case CLOCK -> true;
            case STATUS, RECORD -> config.isGrantedGroup(sender, request.getGroup());
            case RESOURCE -> {
              checkLeaseLimit(request.getResource().getLeaseLimit());
              yield isResourceGranted(config, sender, request, request.getResource().getResource());
            }
            case COMMAND ->
                isResourceGranted(config, sender, request, request.getCommand().getResource());
            case SET_OUTAGE -> {
              checkResource(config, request, request.getSetOutage().getResource());
              Names.checkText(
                  "reason", request.getSetOutage().getReason(), 0, Limits.MAX_TEXT_BYTES);
              yield false;
            }
            case CONFIRM_OUTAGES -> false;
            case RESULTS ->
                GroupAssignments.listShards(config, request.getGroup()).contains(sender);
            case KIND_NOT_SET -> throw new IllegalArgumentException("the request is empty");
          };
      if (!isGranted && !sender.equals(Principal.OPERATOR)) {
        throw new RefusalException(
            ErrorCode.PERMISSION_DENIED,
            "%s has no grant for a %s request in group=%d"
                .formatted(sender, request.getKindCase(), request.getGroup()));
      }
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  private static boolean isResourceGranted(
      ClusterConfig config, Principal sender, LedgerRequest request, String resource) {
    checkResource(config, request, resource);
    return config.isGranted(sender, Names.getTerminal(resource));
  }

  private static void checkResource(ClusterConfig config, LedgerRequest request, String resource) {
    Names.checkResource(resource);
    // A former owner answers for the commands that it has run, and a target takes outages early.
    if (request.hasResource()
        ? !config.listOwnersAt(resource, Long.MAX_VALUE).contains(request.getGroup())
        : !config.getShardMap().mayCertify(resource, request.getGroup())) {
      throw new IllegalArgumentException(
          "resource %s is not in group=%d".formatted(Names.quote(resource), request.getGroup()));
    }
  }

  private static void checkLeaseLimit(int leaseLimit) {
    if (leaseLimit < 0 || leaseLimit > Limits.MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "lease_limit=%d; expected 0 to %d".formatted(leaseLimit, Limits.MAX_PAGE_SIZE));
    }
  }
}
