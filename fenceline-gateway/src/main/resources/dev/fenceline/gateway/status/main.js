import { renderCluster } from "./cluster.js";
import { renderDecision } from "./decision.js";
import { createElement, getElement, setContent } from "./elements.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 30_000;
const STALE_AGE_MS = 6000;
const STATUS_PATH = "v1/status";
const TOKEN_KEY = "fenceline-token";

let isRefreshing = false;
let refreshError = "";

/**
 * When the shown status arrived, on this browser's clock.
 * @type {number | undefined}
 */
let updateTimeMs;

/**
 * The lookup that is repeated until it is final or is refused.
 * @type {{query: string, isRunning: boolean} | undefined}
 */
let activeLookup;

/** An error that repeating the request would not resolve. */
class RefusalError extends Error {}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  // A lookup also gets 403 for a terminal without a grant, which another token would not change.
  if (response.status === 401 || (response.status === 403 && path === STATUS_PATH)) {
    sessionStorage.removeItem(TOKEN_KEY);
    throw new Error(
      response.status === 401 ? "the gateway does not accept this token" : body.detail,
    );
  }
  if (!response.ok && body.outcome !== "UNKNOWN") {
    throw body.retryable ? new Error(body.detail) : new RefusalError(body.detail);
  }
  return body;
}

async function refreshStatus() {
  getElement("token-form").hidden = sessionStorage.getItem(TOKEN_KEY) !== null;
  if (isRefreshing || document.hidden || !getElement("token-form").hidden) {
    return;
  }
  isRefreshing = true;
  try {
    const status = await fetchJson(STATUS_PATH);
    renderCluster(status);
    updateTimeMs = Date.now();
    refreshError = "";
    getElement("content").hidden = false;
    void refreshDecision();
  } catch (error) {
    refreshError = describeError(error);
    getElement("token-form").hidden = sessionStorage.getItem(TOKEN_KEY) !== null;
  } finally {
    isRefreshing = false;
    renderFreshness();
  }
}

function renderFreshness() {
  if (updateTimeMs === undefined) {
    const error = refreshError && createElement("span", "bad", `Not updated: ${refreshError}`);
    setContent("freshness", error || (isRefreshing ? "Waiting for the gateway…" : ""));
    return;
  }
  const ageMs = Date.now() - updateTimeMs;
  const isStale = refreshError !== "" || ageMs > STALE_AGE_MS;
  const warning = `Not updated for ${Math.round(ageMs / 1000)} s: ${refreshError || "the gateway has not answered"}`;
  getElement("content").classList.toggle("stale", isStale);
  setContent(
    "freshness",
    isStale
      ? createElement("span", "bad", warning)
      : `Updated ${new Date(updateTimeMs).toLocaleTimeString("en-GB")}`,
  );
}

async function refreshDecision() {
  const lookup = activeLookup;
  if (lookup === undefined || lookup.isRunning) {
    return;
  }
  /** @type {(className: string, text: string) => void} */
  const showMessage = (className, text) => {
    if (lookup === activeLookup) setContent("decision", createElement("p", className, text));
  };
  const staleTimer = setTimeout(() => {
    // An earlier UNDECIDED may no longer be true.
    const headline = getElement("decision").querySelector("b")?.textContent;
    if (headline === "UNDECIDED" || headline === "NO RECORD") {
      showMessage("warning", "The outcome is unknown: the latest lookup has no answer yet.");
    }
  }, STALE_AGE_MS);
  lookup.isRunning = true;
  let isFinal = false;
  try {
    const decision = await fetchJson(`v1/status/decision?${lookup.query}`);
    if (lookup === activeLookup) renderDecision(decision);
    isFinal = decision.is_final;
  } catch (error) {
    isFinal = error instanceof RefusalError;
    showMessage(
      "bad",
      isFinal
        ? `The lookup was refused: ${describeError(error)}.`
        : `The outcome is unknown: ${describeError(error)}. Retrying…`,
    );
  }
  clearTimeout(staleTimer);
  lookup.isRunning = false;
  if (isFinal && lookup === activeLookup) activeLookup = undefined;
}

/** @type {(error: unknown) => string} */
function describeError(error) {
  const { name, message } = /** @type {Error} */ (error);
  return name === "TimeoutError"
    ? `the gateway did not answer in ${REQUEST_TIMEOUT_MS / 1000} s`
    : message;
}

/**
 * @param {string} id
 * @param {(fields: Record<string, string>) => void} handleFields
 */
function addSubmitHandler(id, handleFields) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleFields(
      Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])),
    );
  });
}

addSubmitHandler("token-form", ({ token }) => {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  void refreshStatus();
});
addSubmitHandler("decision-form", (fields) => {
  activeLookup = { query: new URLSearchParams(fields).toString(), isRunning: false };
  setContent("decision", createElement("p", "muted", "Reading the outcome…"));
  void refreshDecision();
});
document.addEventListener("visibilitychange", refreshStatus);
setInterval(refreshStatus, POLL_INTERVAL_MS);
setInterval(renderFreshness, 1000);
void refreshStatus();
