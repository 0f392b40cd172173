import { renderCluster } from "./cluster.js";
import { renderDecision } from "./decision.js";
import { createElement, getElement, setContent } from "./elements.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 30_000;
const TOKEN_KEY = "fenceline-token";

let isRefreshing = false;

/** The query of the decision that is shown, until it has an outcome. */
let decisionQuery = "";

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
  if (response.status === 401) {
    sessionStorage.removeItem(TOKEN_KEY);
    throw new Error("the gateway does not accept this token");
  }
  if (!response.ok) {
    throw new Error(body.detail);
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
    const status = await fetchJson("/v1/status");
    renderCluster(status);
    setContent("freshness", `Updated ${new Date(status.time_ms).toLocaleTimeString("en-GB")}`);
    getElement("content").hidden = false;
    getElement("content").classList.remove("stale");
    void refreshDecision();
  } catch (error) {
    setContent(
      "freshness",
      createElement("span", "bad", `Not updated: ${/** @type {Error} */ (error).message}`),
    );
    getElement("content").classList.add("stale");
    getElement("token-form").hidden = sessionStorage.getItem(TOKEN_KEY) !== null;
  } finally {
    isRefreshing = false;
  }
}

async function refreshDecision() {
  const query = decisionQuery;
  if (query === "") {
    return;
  }
  try {
    const decision = await fetchJson(`/v1/status/decision?${query}`);
    if (query === decisionQuery) {
      renderDecision(decision);
      decisionQuery = decision.certificate ? "" : query;
    }
  } catch (error) {
    if (query === decisionQuery) {
      setContent("decision", createElement("p", "bad", /** @type {Error} */ (error).message));
      decisionQuery = "";
    }
  }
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
  decisionQuery = new URLSearchParams(fields).toString();
  setContent("decision", createElement("p", "muted", "Reading the outcome…"));
  void refreshDecision();
});
document.addEventListener("visibilitychange", refreshStatus);
setInterval(refreshStatus, POLL_INTERVAL_MS);
void refreshStatus();
