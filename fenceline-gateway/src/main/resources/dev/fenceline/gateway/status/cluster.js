import { createDecisionLink } from "./decision.js";
import { createElement, createTable, formatNumber, getElement, setContent } from "./elements.js";

/**
 * @typedef {object} Group
 * @property {number} group
 * @property {"HEALTHY" | "DEGRADED" | "DELIVERY_STALLED" | "DISK_FULL" | "NO_QUORUM" | "RESTORE_PENDING" | "FORKED"} health
 * @property {number | null} epoch
 * @property {number | null} leader_index
 * @property {string[]} replica_states
 * @property {(string | null)[]} recovery_causes
 * @property {number | null} committed_sequence
 * @property {number | null} commits_per_second
 * @property {number | null} order_latency_p50_ms
 * @property {number | null} order_latency_p99_ms
 * @property {number | null} provisional_entry_count
 * @property {number | null} reservation_count
 * @property {number | null} consumer_lag_blocks
 *
 * @typedef {import("./decision.js").DecisionKey} DecisionKey
 *
 * @typedef {object} Status
 * @property {string} cluster_id
 * @property {number} time_ms
 * @property {Group[]} groups
 * @property {string[]} alarms
 * @property {{group: number, resource: string, hold_count: number}[]} hot_resources
 * @property {(DecisionKey & {group: number, awaited_group: number, age_ms: number, resource: string})[]} waiting_reservations
 * @property {DecisionKey[]} recent_decisions
 */

const MAX_TABLE_ROWS = 8;
const MAX_NAMED_REPLICAS = 21;
const HEALTH = {
  FORKED: { rank: 0, label: "forked", className: "bad" },
  RESTORE_PENDING: { rank: 0, label: "restore pending", className: "bad" },
  NO_QUORUM: { rank: 1, label: "no quorum", className: "bad" },
  DISK_FULL: { rank: 1, label: "disk full", className: "bad" },
  DELIVERY_STALLED: { rank: 1, label: "delivery stalled", className: "bad" },
  DEGRADED: { rank: 2, label: "degraded", className: "warning" },
  HEALTHY: { rank: 3, label: "healthy", className: "good" },
};

let selectedGroup = -1;

/** @param {Status} status */
export function renderCluster(status) {
  setContent("cluster-id", `cluster ${status.cluster_id}`);
  setContent("alarms", ...status.alarms.map((alarm) => createElement("li", "", `Alarm: ${alarm}`)));
  renderTotals(status.groups);
  renderInactiveReplicas(status.groups);
  renderGroups(status.groups);
  renderContention(status);
  const links = status.recent_decisions.map(createDecisionLink);
  setContent(
    "recent-decisions",
    links.length > 0 ? "Recent launches on this gateway: " : "",
    ...links,
  );
}

/** @param {Group[]} groups */
function renderTotals(groups) {
  /** @type {(getValue: (group: Group) => number) => number} */
  const computeSum = (getValue) => groups.reduce((sum, group) => sum + getValue(group), 0);
  const healthyCount = computeSum((group) => Number(group.health === "HEALTHY"));
  const inactiveCount = computeSum(
    (group) => group.replica_states.filter((state) => state !== "ACTIVE").length,
  );
  const worstHealth = groups
    .map((group) => HEALTH[group.health])
    .sort((a, b) => a.rank - b.rank)[0];
  /** @type {(getValue: (group: Group) => number | null) => string} */
  const formatSum = (getValue) => {
    const knownCount = computeSum((group) => Number(getValue(group) !== null));
    const sum = formatNumber(knownCount > 0 ? computeSum((group) => getValue(group) ?? 0) : null);
    return knownCount > 0 && knownCount < groups.length ? `≥ ${sum}` : sum;
  };
  const latencies = groups.flatMap((group) => group.order_latency_p99_ms ?? []);
  const latencyPrefix = groups.some((group) => group.health === "NO_QUORUM") ? "≥ " : "";
  const unansweredCount = computeSum((group) => Number(group.consumer_lag_blocks === null));
  const worstLag = Math.max(...groups.map((group) => group.consumer_lag_blocks ?? 0));
  const totals = [
    ["Healthy groups", `${healthyCount} of ${groups.length}`, worstHealth.className],
    ["Replicas not active", formatNumber(inactiveCount)],
    ["Commits a second", formatSum((group) => group.commits_per_second)],
    [
      "Worst ordering p99",
      latencies.length > 0 ? `${latencyPrefix}${formatNumber(Math.max(...latencies), 1)} ms` : "–",
    ],
    ["Provisional entries", formatSum((group) => group.provisional_entry_count)],
    ["Reservations", formatSum((group) => group.reservation_count)],
    unansweredCount > 0
      ? ["Ledger lag unknown", `${unansweredCount} of ${groups.length}`, "warning"]
      : ["Worst ledger lag", `${formatNumber(worstLag)} blocks`],
  ];
  setContent(
    "totals",
    ...totals.map(([title, value, className]) =>
      createElement(
        "div",
        "total",
        createElement("dt", "", title),
        createElement("dd", className ?? "", value),
      ),
    ),
  );
}

/** @param {Group[]} groups */
function renderInactiveReplicas(groups) {
  const names = groups.flatMap(({ group, replica_states: states, recovery_causes: causes }) =>
    states.flatMap((state, index) => {
      const description = state.toLowerCase() + (causes[index] ? `: ${causes[index]}` : "");
      return state === "ACTIVE" && !causes[index]
        ? []
        : `replica-${group}-${index} (${description})`;
    }),
  );
  const omittedCount = names.splice(MAX_NAMED_REPLICAS).length;
  getElement("inactive-replicas").hidden = names.length === 0;
  setContent(
    "inactive-replicas",
    `Not ready: ${names.join(", ")}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}.`,
  );
}

/** @param {Group[]} groups */
function renderGroups(groups) {
  setContent("group-grid", ...groups.map((group) => createGroupButton(group, groups)));
  const rows = [...groups];
  if (groups.length > MAX_TABLE_ROWS) {
    rows.sort(
      (a, b) =>
        HEALTH[a.health].rank - HEALTH[b.health].rank ||
        (b.order_latency_p99_ms ?? 0) - (a.order_latency_p99_ms ?? 0),
    );
  }
  rows.sort((a, b) => Number(b.group === selectedGroup) - Number(a.group === selectedGroup));
  const table = createTable(
    rows.slice(0, MAX_TABLE_ROWS),
    [
      { title: "Group", getContent: (row) => String(row.group) },
      {
        title: "Health",
        getContent: (row) =>
          createElement("span", HEALTH[row.health].className, HEALTH[row.health].label),
      },
      { title: "Replicas", getContent: createReplicaMarks },
      {
        title: "Leader",
        getContent: (row) => (hasLeader(row) ? `replica ${row.leader_index}` : "none"),
      },
      { title: "Epoch", isNumber: true, getContent: (row) => formatNumber(row.epoch) },
      {
        title: "Last block",
        isNumber: true,
        getContent: (row) => formatNumber(row.committed_sequence),
      },
      {
        title: "Commits/s",
        isNumber: true,
        getContent: (row) => formatNumber(row.commits_per_second),
      },
      {
        title: "Ordering p50 (ms)",
        isNumber: true,
        getContent: (row) => formatNumber(row.order_latency_p50_ms, 1),
      },
      {
        title: "p99 (ms)",
        isNumber: true,
        getContent: (row) => formatNumber(row.order_latency_p99_ms, 1),
      },
      {
        title: "Provisional",
        isNumber: true,
        getContent: (row) => formatNumber(row.provisional_entry_count),
      },
      {
        title: "Reserved",
        isNumber: true,
        getContent: (row) => formatNumber(row.reservation_count),
      },
      {
        title: "Ledger lag (blocks)",
        isNumber: true,
        getContent: (row) => formatNumber(row.consumer_lag_blocks),
      },
    ],
    "The cluster has no group.",
  );
  const note = `The ${MAX_TABLE_ROWS} least healthy or slowest of ${groups.length} groups.`;
  setContent(
    "group-table",
    table,
    groups.length > MAX_TABLE_ROWS ? createElement("p", "muted", note) : "",
  );
}

/**
 * @param {Group} group
 * @returns {boolean}
 */
function hasLeader(group) {
  return (
    group.health !== "NO_QUORUM" &&
    group.leader_index !== null &&
    group.replica_states[group.leader_index] === "ACTIVE"
  );
}

/**
 * @param {Group} group
 * @param {Group[]} groups
 * @returns {HTMLElement}
 */
function createGroupButton(group, groups) {
  const button = createElement(
    "button",
    `group ${group.health}`,
    createElement("b", "", String(group.group)),
    createElement("span", "muted", group.epoch === null ? "–" : `e${group.epoch}`),
    createReplicaMarks(group),
  );
  button.title = `Group ${group.group}: ${HEALTH[group.health].label}, epoch ${group.epoch ?? "unknown"}`;
  button.ariaLabel = button.title;
  button.ariaPressed = String(group.group === selectedGroup);
  button.dataset.key = String(group.group);
  button.addEventListener("click", () => {
    selectedGroup = selectedGroup === group.group ? -1 : group.group;
    renderGroups(groups);
  });
  return button;
}

/**
 * @param {Group} group
 * @returns {HTMLElement}
 */
function createReplicaMarks(group) {
  const marks = group.replica_states.map((state, index) => {
    const isLeader = index === group.leader_index && hasLeader(group);
    const mark = createElement("i", `replica ${state}${isLeader ? " leader" : ""}`);
    mark.title = `replica-${group.group}-${index}: ${state}`;
    return mark;
  });
  return createElement("span", "replicas", ...marks);
}

/** @param {Status} status */
function renderContention(status) {
  const unansweredCount = status.groups.filter((group) => group.epoch === null).length;
  /** @type {(claim: string) => string} */
  const qualifyClaim = (claim) =>
    unansweredCount === 0
      ? claim
      : `Unknown for ${unansweredCount} of ${status.groups.length} groups. None is reported.`;
  /** @type {(rows: unknown[]) => HTMLElement | string} */
  const describeOmission = (rows) =>
    unansweredCount === 0 || rows.length === 0
      ? ""
      : createElement(
          "p",
          "muted",
          `Unknown for ${unansweredCount} of ${status.groups.length} groups.`,
        );
  setContent(
    "hot-resources",
    createTable(
      status.hot_resources.slice(0, MAX_TABLE_ROWS),
      [
        { title: "Resource", getContent: (row) => row.resource },
        { title: "Group", isNumber: true, getContent: (row) => String(row.group) },
        {
          title: "Provisional holds",
          isNumber: true,
          getContent: (row) => formatNumber(row.hold_count),
        },
      ],
      qualifyClaim("No resource has 8 or more provisional holds."),
    ),
    describeOmission(status.hot_resources),
  );
  setContent(
    "reservations",
    createTable(
      status.waiting_reservations.slice(0, MAX_TABLE_ROWS),
      [
        { title: "Decision", getContent: createDecisionLink },
        { title: "Resource", getContent: (row) => row.resource },
        { title: "In group", isNumber: true, getContent: (row) => String(row.group) },
        {
          title: "Waits for group",
          isNumber: true,
          getContent: (row) => String(row.awaited_group),
        },
        {
          title: "Age (s)",
          isNumber: true,
          getContent: (row) => formatNumber(row.age_ms / 1000, 1),
        },
      ],
      qualifyClaim("No reservation waits for its home group."),
    ),
    describeOmission(status.waiting_reservations),
  );
}
