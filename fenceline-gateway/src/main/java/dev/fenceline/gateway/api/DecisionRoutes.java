package dev.fenceline.gateway.api;

import static dev.fenceline.gateway.api.RequestJson.parseDecisionId;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionEffects;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.status.BranchLog;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.json.JsonFields;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The routes under {@code /v1/decisions}. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class DecisionRoutes {
  private static final String LAUNCH_ID_FIELD = "launch_id";

  /** Below the usual idle timeout of a proxy. */
  private static final long MAX_WAIT_MS = 30_000;

  /** A wait ends with one more lookup. */
  private static final Duration LAST_POLL_TIMEOUT = Duration.ofSeconds(5);

  private final Executor searchExecutor = LaunchedIdSearch.createExecutor();
  private final Scheduler scheduler;
  private final FencelineClient client;
  private final Runnable checkCapacity;
  private final LedgerClient ledger;
  private final LaunchRegistry launches;
  private final BranchLog branchLog;
  private final WinnerAliases aliases = new WinnerAliases();

  /**
   * {@code client} must complete its futures on the thread of {@code scheduler}. {@code
   * checkCapacity} throws if it is overloaded. It runs before a new decision is parsed, since
   * parsing the refused ones could take the whole thread.
   */
  public DecisionRoutes(
      FencelineClient client,
      Runnable checkCapacity,
      LedgerClient ledger,
      Scheduler scheduler,
      BranchLog branchLog) {
    this.scheduler = scheduler;
    this.branchLog = branchLog;
    this.client = client;
    this.checkCapacity = checkCapacity;
    this.ledger = ledger;
    launches = new LaunchRegistry(scheduler, Runtime.getRuntime().maxMemory() / 4);
  }

  public void addRoutes(Router router) {
    router.addRoute("POST", "/v1/decisions/launch", this::launchDecision);
    router.addRoute("POST", "/v1/decisions/commit", this::commitDecision);
    router.initializeFailureSeries("/v1/decisions/commit");
    router.addRoute("POST", "/v1/decisions/abort", this::abortDecision);
    router.addRoute("POST", "/v1/decisions/add-branch", this::addBranch);
    router.addRoute("POST", "/v1/decisions/withdraw-branch", this::withdrawBranch);
    router.addRoute("POST", "/v1/decisions/compensate", this::compensateDecision);
    router.addRoute("GET", "/v1/decisions", this::readOutcome);
    router.addRoute("GET", "/v1/decisions/branches", this::readBranches);
    router.addRoute("GET", "/v1/decisions/explanation", this::explainDecision);
    router.addRoute("GET", "/v1/decisions/commands", this::readCommands);
  }

  /**
   * Returns the branches of {@code id} that this gateway keeps running. Call it on the event loop.
   */
  public List<BranchId> listLiveBranchIds(DecisionId id) {
    return launches.listBranchIds(id);
  }

  private CompletableFuture<Response> launchDecision(Request request) {
    checkCapacity.run();
    JsonFields body = request.parseBody();
    DecisionId id = parseDecisionId(client, body, "branches");
    List<Branch> branches = RequestJson.parseBranches(body);
    int requestBytes = LaunchRegistry.computeRequestBytes(request.getBodyByteCount(), branches);
    Decision launch =
        launches.addLaunch(requestBytes, () -> client.launch(id, branches, branchLog));
    CompletableFuture<List<Speculation>> speculations = launch.awaitSpeculations();
    branchLog.addLaunch(launch.getId(), speculations);
    return formatSpeculations(launch, speculations)
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                launches.closeLaunch(launch);
              }
            });
  }

  private CompletableFuture<Response> addBranch(Request request) {
    JsonFields body = request.parseBody();
    DecisionId id = parseDecisionId(client, body, "branch", LAUNCH_ID_FIELD);
    Branch branch = RequestJson.parseBranch(body.getValue("branch"));
    Decision launch = getNamedLaunch(id, body);
    List<BranchId> earlierIds = launch.getBranchIds();
    int requestBytes =
        LaunchRegistry.computeRequestBytes(request.getBodyByteCount(), List.of(branch));
    BranchId branchId = launches.addBranch(launch, branch, requestBytes);
    String launchId = launches.getLaunchId(launch);
    return CompletableFuture.completedFuture(launch)
        .thenCompose(
            _ -> {
              branchLog.addBranch(launch, branchId);
              return launch.awaitSpeculations();
            })
        .thenApply(speculations -> formatAddition(launch.getId(), launchId, branchId, speculations))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && !earlierIds.contains(branchId)
                  && launch.getBranchIds().contains(branchId)) {
                launches.discardBranch(launch, branchId);
              }
            });
  }

  private static Response formatAddition(
      DecisionId id, String launchId, BranchId branchId, List<Speculation> speculations) {
    if (speculations.stream().noneMatch(speculation -> speculation.branchId().equals(branchId))) {
      throw Problem.fromCode(
          "UNAVAILABLE",
          "a concurrent request has removed branch " + branchId + " from the launch");
    }
    return Response.ofJson(
        200,
        ResultJson.formatSpeculations(id, speculations)
            .put(LAUNCH_ID_FIELD, launchId)
            .put("branch_id", branchId.toString()));
  }

  /** A repetition changes nothing. */
  private CompletableFuture<Response> withdrawBranch(Request request) {
    JsonFields body = request.parseBody();
    DecisionId id = parseDecisionId(client, body, "branch_id", LAUNCH_ID_FIELD);
    BranchId branchId = RequestJson.parseBranchId(body.getValue("branch_id"));
    Decision launch = getNamedLaunch(id, body);
    Map<Decision, BranchId> copies = listCopies(id, launch, branchId);
    if (launch.getBranchIds().contains(branchId)) {
      launches.withdrawBranch(launch, branchId);
      branchLog.addWithdrawal(launch.getId(), branchId);
    }
    copies.forEach(launches::markAmbiguous);
    return awaitSpeculations(launch);
  }

  /** Returns the other launches of {@code id} that have the branch, and its id in each. */
  private Map<Decision, BranchId> listCopies(DecisionId id, Decision launch, BranchId branchId) {
    Map<Decision, BranchId> copies = new LinkedHashMap<>();
    for (Decision other : launches.listLaunches(id)) {
      if (other.getBranchIds().contains(branchId)) {
        copies.put(other, branchId);
      } else if (launch.getBranchIds().contains(branchId)
          && other.getId().date() != launch.getId().date()
          && launches.isRepetition(launch, other)) {
        // A repetition of the launch on another date has the same branch under another id.
        Branch branch = launch.getBranch(branchId);
        other.getBranchIds().stream()
            .filter(otherId -> other.getBranch(otherId).equals(branch))
            .findFirst()
            .ifPresent(otherId -> copies.put(other, otherId));
      }
    }
    copies.remove(launch);
    return copies;
  }

  private CompletableFuture<Response> readBranches(Request request) {
    JsonFields query = request.parseQuery();
    DecisionId id = parseDecisionId(client, query, LAUNCH_ID_FIELD);
    return awaitSpeculations(
        query.hasField(LAUNCH_ID_FIELD)
            ? getNamedLaunch(id, query)
            : launches
                .findNewestOfEqualLaunches(id)
                .orElseThrow(DecisionRoutes::createMissingLaunchProblem));
  }

  private CompletableFuture<Response> commitDecision(Request request) {
    if (!request.containsInBody("\"branch_ids\"")) {
      checkCapacity.run();
    }
    JsonFields body = request.parseBody();
    DecisionId id =
        parseDecisionId(
            client,
            body,
            "branch_ids",
            "branches",
            "timeout_ms",
            "certificate_format",
            LAUNCH_ID_FIELD);
    Duration timeout = RequestJson.parseTimeout(body);
    request.checkProxyTimeout(timeout);
    CertificateFormat format =
        RequestJson.parseCertificateFormat(body, client.getProtocolVersion());
    if (body.hasField("branches") == body.hasField("branch_ids")) {
      throw new IllegalArgumentException(
          "expected exactly one of the fields branch_ids and branches");
    }
    if (body.hasField("branches") && body.hasField(LAUNCH_ID_FIELD)) {
      throw new IllegalArgumentException("launch_id needs branch_ids instead of branches");
    }
    CompletableFuture<? extends Outcome> outcome =
        body.hasField("branches")
            ? client.commit(id, RequestJson.parseBranches(body), timeout, format, branchLog)
            : commitLaunch(id, body, timeout, format);
    return outcome.thenApply(result -> finishDecision(id, result));
  }

  private CompletableFuture<Outcome> commitLaunch(
      DecisionId id, JsonFields body, Duration timeout, CertificateFormat format) {
    List<BranchId> ranking = body.getList("branch_ids", RequestJson::parseBranchId);
    if (ranking.isEmpty()) {
      throw new IllegalArgumentException("branch_ids is empty");
    }
    Decision launch =
        (body.hasField(LAUNCH_ID_FIELD)
                ? launches.findNamedLaunch(id, body.getText(LAUNCH_ID_FIELD))
                : launches.findLaunch(id, ranking))
            .orElse(null);
    if (launch == null || !launch.getBranchIds().containsAll(ranking)) {
      return readEarlierOutcome(id, ranking, timeout);
    }
    // The request's kind of date names the decision. Two implicit dates can differ.
    DecisionId commitId =
        launch.getId().isDateImplicit() && id.isDateImplicit() ? launch.getId() : id;
    return launches
        .trackCommit(launch, launch.commit(commitId, ranking, timeout, format))
        .thenApply(
            outcome -> {
              aliases.addOutcome(launch.getId(), ranking, outcome);
              return outcome;
            });
  }

  /** Answers the retry of a commit whose launch has ended. The first call may have succeeded. */
  private CompletableFuture<Outcome> readEarlierOutcome(
      DecisionId id, List<BranchId> ranking, Duration timeout) {
    Outcome unknown = new Outcome.Unknown(id, "the home group did not answer", 0);
    return client
        .readOutcome(id)
        .thenCompose(
            outcome ->
                applyRanking(
                    id, ranking, outcome.orElseThrow(DecisionRoutes::createMissingLaunchProblem)))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof FencelineException cause
                        && (cause.isRetryable()
                            || cause.getCode() == FencelineException.Code.CLOSED)
                    ? CompletableFuture.completedFuture(unknown)
                    : CompletableFuture.failedFuture(failure))
        .completeOnTimeout(unknown, timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * With an implicit date, or after a zone move, {@code ranking} may name the winner's effects
   * under another id.
   */
  private CompletableFuture<Outcome> applyRanking(
      DecisionId id, List<BranchId> ranking, Outcome.Certified recorded) {
    Outcome outcome = recorded.applyRanking(aliases.resolveIds(ranking));
    ShardMap shardMap = client.getConfig().getShardMap();
    if (!(outcome instanceof Outcome.Conflict(var winner))
        || (!id.isDateImplicit() && shardMap.moves().isEmpty())) {
      return CompletableFuture.completedFuture(outcome);
    }
    Problem notLaunched =
        Problem.ofUnknownOutcome(
            409,
            "NOT_LAUNCHED",
            "the launch has ended, and the decision with date=%d has committed branch %s, which may be one of branch_ids under another id; commit with branches to compare their effects with it"
                .formatted(winner.decision().date(), winner.branchId()));
    if (shardMap.moves().isEmpty()) {
      throw notLaunched;
    }
    var search = new LaunchedIdSearch(Set.copyOf(List.of(id, winner.decision())), ranking);
    return client
        .lookUpEffects(winner.decision())
        .thenApply(DecisionEffects::effects)
        // A commit with branches needs neither the other groups nor their grants.
        .exceptionally(_ -> List.of())
        .thenApplyAsync(
            effects ->
                search.findLaunchedId(winner.decision(), winner.branchId(), effects, shardMap),
            searchExecutor)
        .thenApplyAsync(
            launchedId -> {
              List<BranchId> ids = new ArrayList<>(ranking);
              Collections.replaceAll(
                  ids, launchedId.orElseThrow(() -> notLaunched), winner.branchId());
              return winner.applyRanking(ids);
            },
            scheduler::execute);
  }

  private CompletableFuture<Response> abortDecision(Request request) {
    DecisionId id = parseDecisionId(client, request.parseBody());
    // A launch has passed the admission, so an overloaded client does not refuse its abort.
    Decision launch =
        launches.listLaunches(id).stream()
            .filter(each -> each.getId().isDateImplicit() == id.isDateImplicit())
            .findFirst()
            .orElse(null);
    // A concurrent commit with branch_ids needs the launch until the outcome is recorded.
    CompletableFuture<Outcome> abort =
        launch == null
            ? client.abort(id)
            : launch.abort().whenComplete((_, _) -> launches.closeLaunch(launch));
    return abort.thenApply(outcome -> finishDecision(id, outcome));
  }

  private Response finishDecision(DecisionId id, Outcome outcome) {
    if (outcome instanceof Outcome.Certified) {
      launches.closeLaunches(id, outcome.decision());
    }
    int status =
        switch (outcome) {
          case Outcome.Conflict _ -> 409;
          case Outcome.Certified _ -> 200;
          case Outcome.Unknown _ -> 504;
        };
    return Response.ofJson(status, ResultJson.formatOutcome(outcome));
  }

  private CompletableFuture<Response> compensateDecision(Request request) {
    JsonFields body = request.parseBody();
    DecisionId id = parseDecisionId(client, body, "remainder");
    boolean isRemainder = body.hasField("remainder") && body.getBoolean("remainder");
    return request
        .trackCall(isRemainder ? client.compensateRemainder(id) : client.compensate(id))
        .thenApply(result -> request.isRepeated() ? requireRecorded(id, result) : result)
        .thenApply(
            compensation ->
                Response.ofJson(
                    compensation.status() == Compensation.Status.UNKNOWN ? 504 : 200,
                    ResultJson.formatCompensation(compensation)));
  }

  /** Without an outcome, an earlier copy of the request can still commit the compensation. */
  private static Compensation requireRecorded(DecisionId id, Compensation result) {
    if (result.outcome().isPresent()) {
      return result;
    }
    String reason = Problem.describeRepetition(result.status().name());
    return new Compensation(
        Compensation.Status.UNKNOWN,
        Optional.of(new Outcome.Unknown(id.toCompensationId(), reason, 0)),
        result.reversingEffects(),
        result.skippedEffects(),
        result.irreversibleCommands(),
        Optional.empty(),
        Optional.empty());
  }

  private CompletableFuture<Response> readOutcome(Request request) {
    JsonFields query = request.parseQuery();
    DecisionId id = parseDecisionId(client, query, "include");
    if (!query.hasField("include")) {
      return request
          .trackCall(client.lookUpDecision(id))
          .thenApply(lookup -> Response.ofJson(200, ResultJson.formatLookup(id, lookup)));
    }
    String included = query.getText("include");
    if (!included.equals("effects")) {
      throw new IllegalArgumentException("include=" + Names.quote(included) + "; expected effects");
    }
    return request
        .trackCall(client.lookUpEffects(id))
        .thenApply(effects -> Response.ofJson(200, ResultJson.formatDecisionEffects(id, effects)));
  }

  private CompletableFuture<Response> explainDecision(Request request) {
    return request
        .trackCall(client.explainDecision(parseDecisionId(client, request.parseQuery())))
        .thenApply(
            explanation ->
                Response.ofJson(
                    explanation.isUnknown() ? 504 : 200,
                    ResultJson.formatExplanation(explanation)));
  }

  private CompletableFuture<Response> readCommands(Request request) {
    JsonFields query = request.parseQuery();
    DecisionId id = parseDecisionId(client, query, "resource", "wait_ms");
    Duration waitTime =
        Duration.ofMillis(RequestJson.parseBoundedLong(query, "wait_ms", 0, 0, MAX_WAIT_MS));
    String resource = query.getText("resource");
    Names.checkResource(resource);
    request.setTimeout(
        Collections.max(
            List.of(waitTime.plus(LAST_POLL_TIMEOUT), ClientOptions.DEFAULTS.timeout())));
    long endNanos = System.nanoTime() + waitTime.toNanos();
    return request
        .trackCall(client.lookUpDecision(id))
        .thenCompose(
            lookup ->
                lookup.outcome().orElse(null) instanceof Outcome.Committed committed
                    ? request
                        .trackCall(
                            ledger.awaitCommandState(
                                committed,
                                resource,
                                Duration.ofNanos(endNanos - System.nanoTime())))
                        .thenApply(answer -> formatCommands(resource, answer))
                    : CompletableFuture.completedFuture(formatMissingCommit(lookup)));
  }

  private static Response formatCommands(String resource, CommandAnswer answer) {
    if (answer.getState() == CommandState.COMMAND_NOT_FOUND) {
      throw new Problem(
          404,
          "NO_SUCH_COMMAND",
          "the winning branch has no command on resource " + Names.quote(resource));
    }
    return Response.ofJson(200, ResultJson.formatCommandAnswer(answer));
  }

  private static Response formatMissingCommit(DecisionLookup lookup) {
    String code = lookup.outcome().isPresent() ? "NOT_COMMITTED" : "NO_OUTCOME";
    var problem = new Problem(409, code, ResultJson.describeMissingCommit(lookup));
    return Response.ofJson(
        409,
        "application/problem+json",
        ResultJson.addCoveredDates(problem.formatJson(), lookup.coveredDates()));
  }

  private Decision getNamedLaunch(DecisionId id, JsonFields fields) {
    if (!fields.hasField(LAUNCH_ID_FIELD)) {
      throw new IllegalArgumentException(
          "missing field launch_id; pass the launch_id from the response to your launch");
    }
    return launches
        .findNamedLaunch(id, fields.getText(LAUNCH_ID_FIELD))
        .orElseThrow(DecisionRoutes::createMissingLaunchProblem);
  }

  private static Problem createMissingLaunchProblem() {
    return new Problem(
        409,
        "NOT_LAUNCHED",
        "this gateway has no live launch of the decision with these branches; a launch ends with its outcome, after %d s without a request, or when the gateway restarts"
            .formatted(LaunchRegistry.IDLE_TIMEOUT.toSeconds()));
  }

  private CompletableFuture<Response> awaitSpeculations(Decision launch) {
    return formatSpeculations(launch, launch.awaitSpeculations());
  }

  private CompletableFuture<Response> formatSpeculations(
      Decision launch, CompletableFuture<List<Speculation>> results) {
    String launchId = launches.getLaunchId(launch);
    return results.thenApply(
        speculations ->
            Response.ofJson(
                200,
                ResultJson.formatSpeculations(launch.getId(), speculations)
                    .put(LAUNCH_ID_FIELD, launchId)));
  }
}
