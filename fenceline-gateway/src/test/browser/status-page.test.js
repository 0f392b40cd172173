import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const LAUNCHER = fileURLToPath(new URL("../../../../bin/fenceline", import.meta.url));
const HOSTILE_NAME = "<img src=x onerror=alert(1)>";
const METRICS_TOKEN = "metrics-0123456789abcdef";
const directory = mkdtempSync(join(tmpdir(), "fenceline-status-"));
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
});

/** @type {(...words: string[]) => string} */
const runCommand = (...words) =>
  execFileSync(LAUNCHER, [...words, "--directory", directory], { encoding: "utf8" });

let gatewayUrl = "";
let token = "";

before(() => {
  runCommand(..."cluster init --groups 2 --terminals 1 --coordinators 1 --base-port 0".split(" "));
  writeFileSync(
    join(directory, "keys", "coordinator-0.tokens.json"),
    JSON.stringify({ scraper: { access: "metrics", token: METRICS_TOKEN } }),
  );
  runCommand("cluster", "start");
  const status = JSON.parse(runCommand("cluster", "status", "--json"));
  gatewayUrl = status.gateway_url;
  token = readFileSync(status.gateway_token_file, "utf8").trim();
});

after(async () => {
  await browser.close();
  runCommand("cluster", "stop", "--force");
  rmSync(directory, { recursive: true });
});

/** @type {(path: string, body: object, expectedStatus?: number) => Promise<any>} */
async function postJson(path, body, expectedStatus = 200) {
  const response = await fetch(gatewayUrl + path, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
  assert.equal(response.status, expectedStatus);
  return response.json();
}

/** @type {(context: import("node:test").TestContext, pageToken: string, status?: object) => Promise<import("playwright-core").Page>} */
async function openPage(context, pageToken, status) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  if (status) {
    await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  }
  page.setDefaultTimeout(60_000);
  await page.goto(`${gatewayUrl}/status`);
  await submitToken(page, pageToken);
  return page;
}

/** @type {(page: import("playwright-core").Page, pageToken: string) => Promise<void>} */
async function submitToken(page, pageToken) {
  await page.getByLabel("Gateway token").fill(pageToken);
  await page.getByRole("button", { name: "Show the status" }).click();
}

/** @type {(name: string) => {home: string, date: string, name: string}} */
const createDecision = (name) => ({
  home: "T01/quay-1",
  date: new Date().toISOString().slice(0, 10),
  name,
});

/** @type {(holder: string) => object} */
const createBranch = (holder) => ({
  effects: [{ op: "acquire_lease", resource: "T01/quay-1/berth-9", start: 0, end: 60, holder }],
});

/** @type {(page: import("playwright-core").Page, decision: Record<string, string>) => Promise<void>} */
async function lookUpDecision(page, decision) {
  for (const [name, value] of Object.entries(decision)) {
    await page.locator(`input[name=${name}]`).fill(value);
  }
  await page.getByRole("button", { name: "Look up" }).click();
}

/** @type {(members: {pid: number | null}[], signal: string) => void} */
function signalMembers(members, signal) {
  for (const { pid } of members) if (pid !== null) process.kill(pid, signal);
}

test("shows nothing without the right token", async (context) => {
  const page = await openPage(context, "wrong");
  await page.getByText("does not accept this token").waitFor();
  assert.equal(await page.locator("#content").isVisible(), false);
  assert.equal(await page.getByLabel("Gateway token").isVisible(), true);
});

test("asks for another token after one without read access", async (context) => {
  const page = await openPage(context, METRICS_TOKEN);
  await page.getByText("needs access=read").waitFor();
  await submitToken(page, token);
  await page.getByText(/^Updated /).waitFor();
  await page.goto(`${gatewayUrl}/status/`);
  await page.getByText(/^Updated /).waitFor();
});

test("shows that a direct commit was compensated", async (context) => {
  const decision = createDecision("refunded");
  const effects = [{ op: "post_ledger_line", resource: "T01/quay-1/refunds", amount: 1 }];
  await postJson("/v1/decisions/commit", { ...decision, branches: [{ effects }] });
  const page = await openPage(context, token);
  await lookUpDecision(page, decision);
  await page.getByText("not those of a direct commit").waitFor();
  assert.deepEqual(await page.locator("#decision b").allTextContents(), ["COMMITTED"]);

  await postJson("/v1/decisions/compensate", decision);
  await lookUpDecision(page, decision);
  await page.getByText("It has since been compensated.").waitFor();
});

test("says that nothing is recorded for a new name, and why a lookup is refused", async (context) => {
  const page = await openPage(context, token);
  await lookUpDecision(page, createDecision("never-submitted"));
  await page
    .getByText(/Nothing is recorded for home "T01\/quay-1", date .* "never-submitted"/)
    .waitFor();
  await lookUpDecision(page, { ...createDecision("never-submitted"), date: "today" });
  await page.getByText("or one of an earlier date that is past retention").waitFor();
  assert.equal(await page.locator("#decision b").textContent(), "NO RECORD");
  await lookUpDecision(page, createDecision("call-1 "));
  await page.getByText(/The lookup was refused: .*U\+0020 at index 6/).waitFor();
  assert.equal(await page.getByText("UNDECIDED").count(), 0);
});

test("lists added, withdrawn and expired branches, and a berth with 8 holds", async (context) => {
  const decision = createDecision("changing");
  const launch = await postJson("/v1/decisions/launch", {
    ...decision,
    branches: [createBranch("withdrawn")],
  });
  const launched = { ...decision, launch_id: launch.launch_id };
  await postJson("/v1/decisions/add-branch", { ...launched, branch: createBranch("added") });
  await postJson("/v1/decisions/withdraw-branch", {
    ...launched,
    branch_id: launch.branches[0].branch_id,
  });
  const page = await openPage(context, token);
  await lookUpDecision(page, decision);
  const results = page.locator("#decision td:last-child");
  await results.first().waitFor();
  assert.deepEqual(await results.allTextContents(), ["withdrawn", "provisional"]);

  for (let index = 0; index < 7; index++) {
    await postJson("/v1/decisions/launch", {
      ...decision,
      branches: [createBranch(`call-${index}`)],
    });
  }
  await page.locator("#hot-resources").getByText("T01/quay-1/berth-9").waitFor();
  assert.equal(await results.nth(1).textContent(), "provisional");
  // The page's polls do not count as requests, so the launch ends after 2 idle minutes.
  await results.nth(1).getByText("expired").waitFor({ timeout: 150_000 });
});

test("shows the age of its data while the gateway hangs", async (context) => {
  const page = await openPage(context, token);
  await page.getByText(/^Updated /).waitFor();
  await page.route("**/v1/status", () => {});
  await page.clock.setSystemTime(Date.now() + 6000);
  await page.getByText(/Not updated for \d+ s: the gateway has not answered/).waitFor();
  assert.equal(await page.locator("#content.stale").count(), 1);
});

test("follows a decision's branches across a leader change", async (context) => {
  const page = await openPage(context, token);
  await page.getByText("2 of 2").waitFor();
  const decision = {
    home: "T01/quay-1",
    date: new Date().toISOString().slice(0, 10),
    name: HOSTILE_NAME,
  };
  const branches = ["T01/quay-1/berth-1", "T01/quay-2/berth-1"].map((resource) => ({
    effects: [{ op: "acquire_lease", resource, start: 0, end: 60, holder: "call-1" }],
  }));
  const launch = await postJson("/v1/decisions/launch", { ...decision, branches });
  await page.getByRole("button", { name: HOSTILE_NAME }).click();
  await page.locator("#decision").getByText("UNDECIDED", { exact: true }).waitFor();

  /** @type {{group: number, index: number, is_leader: boolean, pid: number}[]} */
  const replicas = JSON.parse(runCommand("cluster", "status", "--json")).replicas;
  const leader = replicas.find((replica) => replica.group === 0 && replica.is_leader);
  assert.ok(leader);
  process.kill(leader.pid, "SIGKILL");
  await page.getByRole("button", { name: "Group 0: degraded" }).waitFor();
  await page.getByText(`replica-0-${leader.index} (down)`).waitFor();
  await page.getByText("(fenced)").first().waitFor();

  await postJson("/v1/decisions/commit", {
    ...decision,
    branch_ids: [launch.branches[1].branch_id],
  });
  await page.locator("#decision").getByText("COMMITTED", { exact: true }).waitFor();
  assert.deepEqual(await page.locator("#decision td:last-child").allTextContents(), [
    "discarded",
    "committed",
  ]);
  assert.equal(await page.locator("img").count(), 0);
});

test("looks a recent launch up with its implicit date", async (context) => {
  const decision = createDecision("overnight");
  const yesterday = new Date(Date.now() - 86_400_000).toISOString().slice(0, 10);
  const branches = [createBranch("overnight")];
  await postJson("/v1/decisions/abort", { ...decision, date: yesterday });
  await postJson("/v1/decisions/launch", { ...decision, date: "today", branches });
  const page = await openPage(context, token);
  await page.getByRole("button", { name: "overnight" }).click();
  await page.locator("#decision").getByText("ABORTED", { exact: true }).waitFor();
});

test("does not report a branch as discarded if an equal one won on another date", async (context) => {
  const effects = [{ op: "post_ledger_line", resource: "T01/quay-1/dues", amount: 1 }];
  const request = { ...createDecision("relaunched"), branches: [{ effects }] };
  const yesterday = new Date(Date.now() - 86_400_000).toISOString().slice(0, 10);
  await postJson("/v1/decisions/commit", { ...request, date: yesterday });
  await postJson("/v1/decisions/launch", { ...request, date: "today" });
  const page = await openPage(context, token);
  await page.getByRole("button", { name: "relaunched" }).click();
  await page.locator("#decision").getByText("COMMITTED", { exact: true }).waitFor();
  assert.deepEqual(await page.locator("#decision td:last-child").allTextContents(), [
    "unknown: the winner may have equal effects",
  ]);
});

test("repeats a lookup until every participant has answered", async (context) => {
  const decision = createDecision("two-groups");
  const effects = ["T01/quay-1/fees", "T01/quay-2/fees"].map((resource) => ({
    op: "post_ledger_line",
    resource,
    amount: 1,
  }));
  const { certificate } = await postJson("/v1/decisions/commit", {
    ...decision,
    branches: [{ effects }],
  });
  /** @type {{group: number, pid: number | null}[]} */
  const replicas = JSON.parse(runCommand("cluster", "status", "--json")).replicas;
  const participants = replicas.filter(({ group }) => group !== certificate.group);
  const page = await openPage(context, token);
  context.after(() => signalMembers(participants, "SIGCONT"));
  signalMembers(participants, "SIGSTOP");
  await lookUpDecision(page, decision);
  const reason = page.locator("#decision").getByText("has applied its effects is unknown");
  await reason.waitFor();

  signalMembers(participants, "SIGCONT");
  await reason.waitFor({ state: "hidden" });
});

test("shows an outage as unknown, and completes a lookup after it", async (context) => {
  const decision = createDecision("before-outage");
  const { certificate } = await postJson("/v1/decisions/commit", {
    ...decision,
    branches: [createBranch("winner")],
  });
  /** @type {{replicas: {group: number, pid: number | null}[], ledgers: {pid: number}[]}} */
  const { replicas, ledgers } = JSON.parse(runCommand("cluster", "status", "--json"));
  const members = [...replicas.filter(({ group }) => group === certificate.group), ...ledgers];
  const page = await openPage(context, token);
  context.after(() => signalMembers(members, "SIGCONT"));
  signalMembers(members, "SIGSTOP");
  await page.route("**/v1/status/decision?*", (route) => route.abort("timedout"), { times: 1 });
  await lookUpDecision(page, decision);
  await page.getByRole("alert").getByText("consumer-0 does not answer").waitFor();
  await page.getByRole("button", { name: "no quorum, epoch unknown" }).waitFor();
  const figures = page.locator("#group-table tr", { hasText: "no quorum" }).locator("td.number");
  assert.deepEqual(await figures.allTextContents(), Array(8).fill("–"));
  await page.locator("#reservations").getByText("Unknown for 1 of 2 groups").waitFor();
  await page.locator("#decision").getByText("UNKNOWN", { exact: true }).waitFor();

  signalMembers(members, "SIGCONT");
  await page.locator("#decision").getByText("COMMITTED", { exact: true }).waitFor();
});

test("fits 200 groups on one screen, and lists the unhealthy ones first", async (context) => {
  /** @type {Record<number, [string, number]>} */
  const faults = { 17: ["DEGRADED", 1], 140: ["NO_QUORUM", 3], 188: ["FORKED", 0] };
  const groups = Array.from({ length: 200 }, (_, group) => ({
    group,
    health: faults[group]?.[0] ?? "HEALTHY",
    epoch: group === 140 ? null : group % 23,
    leader_index: (group % 23) % 7,
    replica_states: Array.from({ length: 7 }, (_, index) =>
      index < (faults[group]?.[1] ?? 0) ? (group === 17 ? "RECOVERING" : "DOWN") : "ACTIVE",
    ),
    recovery_causes: Array(7).fill(null),
    committed_sequence: 1_000_000 + group,
    commits_per_second: 150,
    order_latency_p50_ms: 4,
    order_latency_p99_ms: 9 + group / 100,
    provisional_entry_count: 20_000,
    reservation_count: 2,
    consumer_lag_blocks: 5,
  }));
  groups[17].recovery_causes[0] = HOSTILE_NAME;
  const page = await openPage(context, token, {
    cluster_id: "0".repeat(32),
    time_ms: 0,
    groups,
    alarms: [`fork in group=188: ${HOSTILE_NAME}`],
    hot_resources: [{ group: 3, resource: `T02/quay-1/${HOSTILE_NAME}`, hold_count: 500 }],
    waiting_reservations: [
      {
        home: "T42/quay-1",
        date: 0,
        name: "call-7",
        group: 141,
        awaited_group: 140,
        age_ms: 9000,
        resource: "T42/quay-2/berth-1",
      },
    ],
    recent_decisions: [],
  });
  await page.getByText("197 of 200").waitFor();
  await page.locator("#totals").getByText("≥ 11.0 ms").waitFor();
  await page.locator("#hot-resources").getByText("Unknown for 1 of 200 groups").waitFor();
  await page.getByText(`replica-17-0 (recovering: ${HOSTILE_NAME})`).waitFor();
  const grid = await page.locator("#group-grid").boundingBox();
  assert.ok(grid && grid.y + grid.height < 900);
  const firstColumn = page.locator("#group-table td:first-child");
  assert.deepEqual((await firstColumn.allTextContents()).slice(0, 4), ["188", "140", "17", "199"]);
  assert.match(await page.getByRole("alert").innerText(), /fork in group=188: <img/);
  assert.equal(await page.locator("img").count(), 0);
  if (process.env.SCREENSHOT_FILE) {
    await page.screenshot({ path: process.env.SCREENSHOT_FILE, fullPage: true });
  }
  await page.getByRole("button", { name: "Group 5:" }).click();
  assert.equal(await firstColumn.first().innerText(), "5");
});

test("polls 200 groups, of which one runs", async (context) => {
  const root = mkdtempSync(join(tmpdir(), "fenceline-status-"));
  /** @type {(line: string) => string} */
  const runLine = (line) =>
    execFileSync(LAUNCHER, [...line.split(" "), "--directory", root], { encoding: "utf8" });
  runLine("cluster init --groups 200 --terminals 60 --coordinators 1 --base-port 0");
  context.after(() => {
    runLine("cluster stop --force");
    rmSync(root, { recursive: true });
  });
  const replicas = Array.from({ length: 7 }, (_, index) => `replica-150-${index}`);
  const status = JSON.parse(runLine(`cluster start --json --only coordinator-0,${replicas}`));
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(120_000);
  await page.goto(`${status.gateway_url}/status`);
  await submitToken(page, readFileSync(status.gateway_token_file, "utf8").trim());
  // Its replicas are ready, but no ledger shard runs.
  await page.getByRole("button", { name: "Group 150: delivery stalled" }).click();
  assert.equal(await page.getByRole("button", { name: "no quorum" }).count(), 199);
  assert.equal(await page.locator("#group-table td").first().innerText(), "150");
  await page.getByText("least healthy or slowest of 200 groups").waitFor();
});

test("shows the alarm of a restored group until the operator accepts it", async (context) => {
  const backup = join(directory, "backup");
  const sequence = runCommand("backup", "--group=0", "--output", backup).trim().replace(/.*=/, "");
  runCommand("cluster", "stop", "--force");
  for (let index = 0; index < 7; index++) {
    rmSync(join(directory, "data", `replica-0-${index}`), { recursive: true });
  }
  runCommand(
    "restore",
    "--group=0",
    `--input=${backup}`,
    "--restart-group",
    `--accept-loss-after=${sequence}`,
  );
  runCommand("cluster", "start");
  const page = await openPage(context, token);
  const alarm = page.getByRole("alert").getByText("group accept-restore --group 0").first();
  await alarm.waitFor();
  await page.getByRole("button", { name: "Group 0: restore pending" }).waitFor();

  runCommand("cluster", "stop", "--only=consumer-0");
  runCommand("external", "recover", "--index=0", "--group=0", "--commands=execute");
  runCommand("cluster", "start");
  runCommand("group", "accept-restore", "--group=0");
  await page.getByRole("button", { name: "Group 0: healthy" }).waitFor();
  await alarm.waitFor({ state: "hidden" });
});

test("names the group that recorded the outcome of a moved zone", async (context) => {
  const decision = { ...createDecision("moved"), home: "T01/moved" };
  const { certificate } = await postJson("/v1/decisions/abort", decision);
  const target = 1 - certificate.group;
  runCommand("zone", "move", decision.home, `--to=${target}`);
  const page = await openPage(context, token);
  await lookUpDecision(page, decision);
  await page.locator("#decision").getByText("ABORTED", { exact: true }).waitFor();
  assert.match(
    await page.locator("#decision p").first().innerText(),
    new RegExp(`epoch ${certificate.epoch} of group ${certificate.group}, .* of group ${target}`),
  );
});
