import { createElement, createTable, getElement, setContent } from "./elements.js";

/**
 * @typedef {{home: string, date: number, name: string, is_date_implicit?: boolean}} DecisionKey
 * @typedef {{branch_id: string, state: string, feasibility: string, failure: string | null, epochs: Record<string, number>}} BranchRun
 * @typedef {{time_ms: number, cause: string, branches: BranchRun[]}} Run
 * @typedef {{outcome: string, branch_id?: string, group: number, epoch: number, signers: number[]}} Certificate
 * @typedef {{outcome: string, reasons: string[], runs: Run[], certificate: Certificate | null, recording_group?: number, is_absent: boolean, is_compensated: boolean | null}} DecisionStatus
 */

/** @type {Record<string, string>} */
const CAUSES = {
  LAUNCHED: "Launched",
  ADDED: "Added",
  EPOCH_CHANGED: "Rerun after a leader change",
  EXPIRED: "Rerun after expiry",
};

/**
 * @param {DecisionKey} key
 * @returns {HTMLElement}
 */
export function createDecisionLink(key) {
  const link = createElement("button", "link", key.name);
  link.dataset.key = `${key.home}/${key.name}`;
  link.addEventListener("click", () => {
    const form = /** @type {HTMLFormElement} */ (getElement("decision-form"));
    const values = key.is_date_implicit ? { ...key, date: "today" } : key;
    for (const field of /** @type {const} */ (["home", "date", "name"])) {
      /** @type {HTMLInputElement} */ (form.elements.namedItem(field)).value = String(
        values[field],
      );
    }
    form.requestSubmit();
  });
  return link;
}

/** @param {DecisionStatus} decision */
function describeOutcome({ outcome, certificate, recording_group, is_absent, is_compensated }) {
  const summary = certificate
    ? ` in epoch ${certificate.epoch} of group ${recording_group ?? certificate.group}, signed by replicas ${certificate.signers.join(", ")} of group ${certificate.group}.`
    : ".";
  const headline = createElement(
    "p",
    "",
    createElement("b", "", is_absent ? "NO RECORD" : outcome),
  );
  headline.append(summary);
  if (is_compensated) {
    headline.append(" ", createElement("b", "warning", "It has since been compensated."));
  } else if (is_compensated === null) {
    headline.append(" ", createElement("b", "warning", "Whether it was compensated is unknown."));
  }
  return headline;
}

/** @param {DecisionStatus} decision */
export function renderDecision(decision) {
  const { outcome, reasons, runs, certificate } = decision;
  const statesByBranchId = new Map(
    runs.flatMap((run) => run.branches).map((branch) => [branch.branch_id, branch.state]),
  );
  // Equal effects have another id on another date, so an unlisted winner may equal a listed branch.
  const isWinnerUnlisted = certificate?.branch_id && !statesByBranchId.has(certificate.branch_id);
  /** @type {(branchId: string) => HTMLElement} */
  const describeResult = (branchId) => {
    if (certificate?.branch_id === branchId) {
      return decision.is_compensated
        ? createElement("b", "warning", "committed, then compensated")
        : createElement("b", "good", "committed");
    }
    if (isWinnerUnlisted) {
      return createElement("span", "muted", "unknown: the winner may have equal effects");
    }
    const state = outcome === "UNKNOWN" ? outcome : String(statesByBranchId.get(branchId));
    return createElement(
      "span",
      "muted",
      certificate && state !== "WITHDRAWN" ? "discarded" : state.toLowerCase(),
    );
  };
  /** @type {import("./elements.js").Column<string>[]} */
  const columns = [
    { title: "Branch", getContent: (id) => createElement("code", "", id.slice(0, 12)) },
    ...runs.map((run, runIndex) => ({
      title: `${CAUSES[run.cause]}, ${new Date(run.time_ms).toLocaleTimeString("en-GB")}`,
      getContent: (/** @type {string} */ id) => describeRun(runs, runIndex, id),
    })),
    { title: "Result", getContent: describeResult },
  ];
  setContent(
    "decision",
    describeOutcome(decision),
    ...reasons.map((reason) => createElement("p", "muted", reason)),
    createTable(
      [...statesByBranchId.keys()],
      columns,
      "This gateway lists the branches of its recent launch requests, but not those of a direct commit or of another gateway.",
    ),
  );
}

/**
 * @param {Run[]} runs
 * @param {number} runIndex
 * @param {string} branchId
 * @returns {HTMLElement}
 */
function describeRun(runs, runIndex, branchId) {
  const branch = runs[runIndex].branches.find((candidate) => candidate.branch_id === branchId);
  if (!branch) {
    return createElement("span", "muted", "–");
  }
  const laterBranches = runs.slice(runIndex + 1).flatMap((run) => run.branches);
  const epochs = Object.entries(branch.epochs).map(([group, epoch]) => {
    const isFenced = laterBranches.some((later) => later.epochs[group] > epoch);
    return createElement(
      "span",
      isFenced ? "warning" : "",
      `group ${group} epoch ${epoch}${isFenced ? " (fenced)" : ""}, `,
    );
  });
  return createElement("span", "", ...epochs, branch.failure ?? branch.feasibility.toLowerCase());
}
