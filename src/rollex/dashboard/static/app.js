// Polls the JSON documents and renders them. Volunteers choose names and sample text, so
// nothing here parses a string as markup.

import { createElement, drawBars, drawLines, drawStackedAreas } from "./charts.js";
import { PagedTable, renderTable } from "./tables.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
// The server waits up to 3 s for the ledger.
const SLOW_REQUEST_MS = 4000;
const STATE_CLASSES = { live: "good", connecting: "waiting", "waiting for version 0": "waiting", "sign in": "" };
const TIME_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];
const MAX_SPREAD_BARS = 6;
const HELD_OUT_COLORS = ["green", "violet", "amber", "teal", "red"];
const FATES = [
  ["trained", "trained on", "green"],
  ["pending", "not yet trained on", "blue"],
  ["context", "only context", "teal"],
  ["evaluated", "evaluation", "violet"],
  ["expired", "aged out", "amber"],
  ["duplicate", "checking others", "teal"],
  ["abandoned", "abandoned", "violet"],
  ["rejected", "rejected", "red"],
  ["excluded", "banned", "red"],
  ["idle", "not generating", "gray"],
];

const formatCount = new Intl.NumberFormat("en").format;
const formatCompact = new Intl.NumberFormat("en", { notation: "compact" }).format;
const formatPercent = (share) => (share == null ? "–" : `${Math.round(share * 100)}%`);
const formatVersion = (version) => `v${version}`;
const chooseTimeUnit = (seconds) => TIME_UNITS.find(([, size]) => seconds >= 3 * size) ?? TIME_UNITS.at(-1);
const formatDuration = (seconds, [name, size] = chooseTimeUnit(seconds)) => `${Math.round(seconds / size)} ${name}`;
const getElement = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);

// Returns null if the document needs a token that the visitor has not given.
async function fetchDocument(path) {
  const token = sessionStorage.getItem("token");
  const timer = setTimeout(showState, SLOW_REQUEST_MS, "disconnected");
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${encodeURIComponent(token)}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).finally(() => clearTimeout(timer));
  if (response.status === 401) return null;
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

let isTokenWrong = false;

async function refreshPage() {
  const token = sessionStorage.getItem("token");
  let accounts, overview;
  try {
    [accounts, overview] = await Promise.all([leaderboard.refresh(), fetchDocument("api/overview")]);
  } catch {
    showState("disconnected");
    return;
  }
  document.body.classList.toggle("authorized", overview !== null);
  getElement("sign-in").hidden = overview !== null;
  getElement("leaderboard-section").hidden = accounts === null;
  if (overview === null) {
    showState(accounts?.state ?? "sign in");
    isTokenWrong ||= token !== null;
    if (sessionStorage.getItem("token") === token) sessionStorage.removeItem("token");
    if (isTokenWrong) showBadge("wrong admin token");
    return;
  }
  isTokenWrong = false;
  renderOverview(overview);
  await bans.refresh().catch(() => showState("disconnected"));
}

function showBadge(state) {
  Object.assign(getElement("connection"), { className: `badge ${STATE_CLASSES[state] ?? "bad"}`, textContent: state });
}

// These would claim something about the present.
function hideCurrentValues() {
  getElement("nodes").replaceChildren();
  const lastStep = getElement("supply").querySelector("strong");
  if (lastStep) lastStep.textContent = "unknown";
}

function showState(state, cause, cellProblems = {}, dataAge = null, voterProblems = []) {
  showBadge(state);
  if (state === "disconnected") hideCurrentValues();
  const ageNotice = dataAge === null || dataAge < 1 ? "The figures below may be out of date." : `The figures below are ${formatDuration(dataAge)} old.`;
  const notices = {
    disconnected: "The dashboard does not answer. The figures below are out of date.",
    "no quorum": `The ledger has no quorum, so no sample is accepted. ${ageNotice}`,
    "out of date": `The dashboard cannot read the ledger. ${ageNotice}`,
    degraded: "Training continues without some cells, which count below as they were last read.",
    "ledger node down": "A ledger node or its store does not answer. The loss of another would stop training.",
    stalled: "Training has stalled.",
    "no reward signal": "Steps continue, but the model does not learn.",
  };
  const problems = Object.entries(cellProblems).map(([index, problem]) => `Cell ${index}: ${problem}.`);
  const text = [notices[state], cause && `Cause: ${cause}.`, ...problems, ...voterProblems.map((problem) => `Verifiers: ${problem}.`)].filter(Boolean).join(" ");
  if (getElement("notice").textContent !== text) Object.assign(getElement("notice"), { textContent: text, hidden: !text });
}

function renderOverview({ state, stall_cause, no_signal_cause, cell_problems, fault_tolerance, voter_problems, data_age_s, nodes, run, supply, learning, held_out, fleet, samples }) {
  showState(state, stall_cause ?? no_signal_cause, cell_problems, supply === undefined ? null : data_age_s, voter_problems);
  renderNodes(nodes);
  renderSamples(samples, run);
  document.body.classList.toggle("has-run", supply !== undefined);
  if (supply === undefined) return;
  renderSupply(run, supply, data_age_s);
  renderFigures(run, held_out, fleet.at(-1).shares, fault_tolerance);
  renderLearning(learning, held_out);
  renderFleet(fleet);
  renderLag(supply.lag_counts);
  renderSpread(run);
}

function renderNodes(nodes) {
  const badges = nodes.map((node, index) => {
    const state = node === null || node.is_store_silent ? "bad" : node.waiting_reason ? "waiting" : "good";
    const name = nodes.length > 3 ? `cell ${Math.floor(index / 3)} ledger ${index % 3}` : `ledger ${index}`;
    const missing = node?.overdue_blob_count ? `, lacks ${formatCount(node.overdue_blob_count)} blobs` : "";
    const badge = createElement("span", `badge ${state}`, `${name} · ${node?.is_store_silent ? "store unreachable" : (node?.role ?? "unreachable") + missing}`);
    badge.title = node?.waiting_reason ?? "";
    return badge;
  });
  getElement("nodes").replaceChildren(...badges);
}

function renderSupply(run, supply, dataAge) {
  renderCards("supply", [
    ["Last step", `${formatDuration(supply.step_age_s + dataAge)} ago`, `version ${run.version}, checkpoint at ${run.checkpoint_version}`],
    ["Step rate", supply.steps_per_hour === null ? "–" : formatCount(+supply.steps_per_hour.toPrecision(3)), "an hour, over the last 20 steps"],
    ["Ready samples", formatCount(supply.ready_count), "verified and not yet trained on"],
    ["Mean lag", supply.mean_lag?.toFixed(1) ?? "–", "versions, over the last 20 steps"],
  ]);
}

function renderFigures(run, heldOutSets, shares, faultTolerance) {
  const { totals } = run;
  const auditShare = totals.acknowledged_count ? totals.reexecuted_count / totals.acknowledged_count : null;
  renderCards("figures", [
    ["Held-out accuracy", formatPercent(run.latest_metrics.accuracy), `from ${formatPercent(run.initial_metrics.accuracy)}`],
    ...Object.entries(heldOutSets).map(([name, points]) => (
      [`Held-out ${name}`, points.at(-1)[1].toFixed(2), `mean reward, from ${points[0][1].toFixed(2)}`]
    )),
    ["Token efficiency", formatPercent(shares?.trained), `${formatPercent(shares?.idle)} not generating`],
    ["Samples trained on", formatCount(run.sample_counts.consumed), `${formatCompact(totals.consumed_token_count)} tokens`],
    ["Re-executed", formatPercent(auditShare), `verifiers online: ${run.verifier_count}`],
    ["Undecided checks", formatCount(totals.undecided_audit_count + totals.undecided_rescore_count), faultTolerance ?? "no verifier has started"],
    ["Workers online", formatCount(run.online_worker_count), `${formatCount(run.banned_worker_count)} banned`],
  ]);
}

function renderCards(id, figures) {
  const cards = figures.map(([label, value, note]) =>
    createElement("div", "figure", createElement("small", "", label), createElement("strong", "", value), createElement("small", "", note)),
  );
  getElement(id).replaceChildren(...cards);
}

function renderLearning(steps, heldOutSets) {
  const trained = steps.filter((step) => step.reward !== null);
  const evaluated = steps.filter((step) => "accuracy" in step.metrics);
  const series = [
    { label: "mean reward", color: "gray", points: trained.map((step) => [step.version, step.reward]) },
    { label: "held-out accuracy", color: "blue", points: evaluated.map((step) => [step.version, step.metrics.accuracy]) },
    ...Object.entries(heldOutSets).map(([name, points], index) => (
      { label: `held-out ${name}`, color: HELD_OUT_COLORS[index % HELD_OUT_COLORS.length], points }
    )),
  ];
  const formatY = (value) => String(+value.toFixed(2));
  drawLines(getElement("learning-chart"), series, { minTopY: 1, formatX: formatVersion, formatY, hasMarkers: true });
}

function renderFleet(history) {
  const [unitName, unitSeconds] = chooseTimeUnit(history[0].age_s);
  const getAge = (point) => -point.age_s / unitSeconds;
  const formatX = (age) => (age > -1e-6 ? "now" : `${-age} ${unitName} ago`);
  const timeAxis = { formatX, rangeX: [Math.min(-1, getAge(history[0])), 0] };
  const measured = history.filter((point) => point.shares !== null);
  const areas = FATES.filter(([fate]) => fate === "trained" || measured.some((point) => point.shares[fate] >= 0.001))
    .map(([fate, label, color]) => ({
      label: `${label} ${formatPercent(measured.at(-1)?.shares[fate] ?? 0)}`,
      color,
      points: measured.map((point) => [getAge(point), point.shares[fate] ?? 0]),
    }));
  drawStackedAreas(getElement("efficiency-chart"), areas, { ...timeAxis, minTopY: 1, formatY: formatPercent });

  const backlogs = [["rescore_backlog", "rescores", "teal"], ["audit_backlog", "re-executions", "violet"]]
    .map(([key, label, color]) => ({ label, color, points: history.map((point) => [getAge(point), point[key]]) }));
  drawLines(getElement("backlog-chart"), backlogs, { ...timeAxis, minTopY: 10, formatY: formatCompact });
}

function renderLag(counts) {
  const bars = Array.from({ length: Math.max(5, counts.length) }, (_, lag) => [String(lag), (counts[lag] ?? 0) / (sum(counts) || 1)]);
  drawBars(getElement("lag-chart"), bars, "blue", { minTopY: 0.5, formatY: formatPercent });
}

function renderSpread(run) {
  const last = MAX_SPREAD_BARS - 1;
  const bars = Array.from({ length: MAX_SPREAD_BARS }, (_, index) => [index === last ? `${last}+` : String(index), 0]);
  for (const [version, count] of Object.entries(run.version_spread)) {
    bars[Math.min(Math.max(0, run.version - version), last)][1] += count;
  }
  drawBars(getElement("spread-chart"), bars, "blue", { minTopY: 2, minStepY: 1, formatY: formatCompact });
}

function renderSamples(samples, run) {
  const emptyText = run?.sample_counts.consumed ? "The latest samples include none that was trained on." : "No sample has been trained on yet.";
  renderTable(getElement("samples"), samples, emptyText, [
    ["Sample", "number", (sample) => sample.sample_id],
    ["Worker", "label", (sample) => sample.worker_name],
    ["Prompt", "code", (sample) => sample.prompt],
    ["Completion", "code", (sample) => sample.completion],
    ["Lag", "number", (sample) => sample.lag],
    ["Reward", "number", (sample) => +sample.reward.toFixed(3)],
  ]);
}

const getPrefix = () => getElement("search").value.trim();

const leaderboard = new PagedTable(getElement("leaderboard"), {
  fetchPage: (page) => fetchDocument(`api/leaderboard?${new URLSearchParams({ page, prefix: getPrefix() })}`),
  getEmptyText: () => (getPrefix() ? "No account's name starts with that." : "No account has credit yet."),
  columns: [
    ["#", "number", (account) => account.rank && formatCount(account.rank)],
    ["Account", "", (account) => account.account],
    ["Machines", "number", (account) => formatCount(account.machine_count)],
    ["Samples", "number", (account) => formatCompact(account.sample_count)],
    ["Tokens", "number", (account) => formatCompact(account.token_count)],
  ],
});

const bans = new PagedTable(getElement("bans"), {
  fetchPage: (page) => fetchDocument(`api/bans?page=${page}`),
  getEmptyText: () => "Nobody is banned.",
  columns: [
    ["Worker", "number", (ban) => ban.worker_id],
    ["Account", "", (ban) => ban.account],
    ["Cause", "label", (ban) => ban.cause.replace("_", " ") + (ban.is_lifted ? " (lifted)" : "")],
    ["Evidence", "", (ban) => (ban.evidence_sample_id ? `sample ${ban.evidence_sample_id}: ` : "") + ban.detail],
    ["At version", "number", (ban) => ban.version + (ban.is_from_earlier_run ? " (earlier run)" : "")],
    ["Excluded", "number", (ban) => formatCount(ban.excluded_count)],
    ["Trained on before", "number", (ban) => formatCount(ban.consumed_count)],
  ],
});

// A link carries the token in its fragment, which the browser sends to no server.
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
}

async function pollForever() {
  try {
    if (!document.hidden) await refreshPage();
  } finally {
    setTimeout(pollForever, POLL_INTERVAL_MS);
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshPage();
});
getElement("search").addEventListener("input", () => leaderboard.showPage(0));
// A hidden page does not poll.
document.addEventListener("visibilitychange", () => {
  if (document.hidden) showState("connecting");
  else refreshPage();
});
addEventListener("hashchange", takeTokenFromLink);
takeTokenFromLink();
pollForever();
