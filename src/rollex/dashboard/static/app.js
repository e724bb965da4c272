// Polls the two JSON documents and renders them. Volunteers choose names and sample text, so
// nothing here parses a string as markup.

import { createElement, drawBars, drawLines, drawStackedAreas } from "./charts.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const LAG_STEP_COUNT = 20;
const MAX_SPREAD_BARS = 6;
const FATES = [
  ["trained", "trained on", "green"],
  ["pending", "not yet trained on", "blue"],
  ["expired", "aged out", "amber"],
  ["duplicate", "checking others", "teal"],
  ["abandoned", "abandoned", "violet"],
  ["rejected", "rejected", "red"],
  ["excluded", "banned", "red"],
  ["idle", "waiting for work", "gray"],
];

const formatCount = new Intl.NumberFormat("en").format;
const formatCompact = new Intl.NumberFormat("en", { notation: "compact" }).format;
const formatPercent = (share) => (share == null ? "–" : `${Math.round(share * 100)}%`);
const formatVersion = (version) => `v${version}`;
const formatAge = (minutes) => (minutes > -1e-6 ? "now" : `${-minutes.toFixed(2)} min ago`);
const getElement = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);

// Returns null if the document needs a token that the visitor has not given.
async function fetchDocument(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${encodeURIComponent(token)}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) return null;
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

async function refreshPage() {
  let leaderboard, overview;
  try {
    [leaderboard, overview] = await Promise.all(["api/leaderboard", "api/overview"].map(fetchDocument));
  } catch {
    setBadge("bad", "disconnected");
    return;
  }
  document.body.classList.toggle("authorized", overview !== null);
  getElement("sign-in").hidden = overview !== null;
  getElement("leaderboard-section").hidden = leaderboard === null;
  if (leaderboard !== null) renderLeaderboard(leaderboard);
  if (overview !== null) renderOverview(overview);
  else if (sessionStorage.getItem("token")) setBadge("bad", "wrong admin token");
  else setBadge("good", "live");
}

function setBadge(className, text) {
  Object.assign(getElement("connection"), { className: `badge ${className}`, textContent: text });
}

function renderOverview({ has_quorum, nodes, run, steps, history, samples, bans }) {
  if (!has_quorum) setBadge("bad", "no quorum");
  else if (run.version === null) setBadge("waiting", "waiting for version 0");
  else setBadge("good", "quorum");
  renderNodes(nodes);
  renderFigures(run, history.at(-1)?.shares);
  renderLearning(steps);
  renderHistory(history);
  renderLag(steps);
  renderSpread(run);
  renderSamples(samples);
  renderBans(bans);
}

function renderNodes(nodes) {
  const badges = nodes.map((node, index) => {
    const state = node === null ? "bad" : node.waiting_reason ? "waiting" : "good";
    const badge = createElement("span", `badge ${state}`, `ledger ${index} · ${node?.role ?? "unreachable"}`);
    badge.title = node?.waiting_reason ?? "";
    return badge;
  });
  getElement("nodes").replaceChildren(...badges);
}

function renderFigures(run, shares) {
  if (run === null) return;
  const { totals } = run;
  const auditShare = totals.acknowledged_count ? totals.reexecuted_count / totals.acknowledged_count : null;
  const figures = [
    ["Version", run.version ?? "–", `checkpoint at ${run.checkpoint_version ?? "–"}`],
    ["Held-out accuracy", formatPercent(run.latest_metrics.accuracy), `from ${formatPercent(run.initial_metrics.accuracy)}`],
    ["Token efficiency", formatPercent(shares?.trained), `${formatPercent(shares?.idle)} waiting for work`],
    ["Samples trained on", formatCount(run.sample_counts.consumed), `${formatCompact(totals.consumed_token_count)} tokens`],
    ["Re-executed", formatPercent(auditShare), `verifiers online: ${run.verifier_count}`],
    ["Workers online", formatCount(run.online_worker_count), `${formatCount(run.banned_worker_count)} banned`],
  ];
  const cards = figures.map(([label, value, note]) =>
    createElement("div", "figure", createElement("small", "", label), createElement("strong", "", value), createElement("small", "", note)),
  );
  getElement("figures").replaceChildren(...cards);
}

function renderLearning(steps) {
  const trained = steps.filter((step) => sum(step.lag_counts) > 0);
  const evaluated = steps.filter((step) => "accuracy" in step.metrics);
  const series = [
    { label: "mean reward", color: "gray", points: trained.map((step) => [step.version, step.reward_sum / sum(step.lag_counts)]) },
    { label: "held-out accuracy", color: "blue", points: evaluated.map((step) => [step.version, step.metrics.accuracy]) },
  ];
  const formatY = (value) => String(+value.toFixed(2));
  drawLines(getElement("learning-chart"), series, { minTopY: 1, formatX: formatVersion, formatY, hasMarkers: true });
}

function renderHistory(history) {
  const getAge = (point) => (point.time_s - history.at(-1).time_s) / 60;
  const timeAxis = { formatX: formatAge, minStepX: 0.5, rangeX: [Math.min(-1, ...history.map(getAge)), 0] };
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

function renderLag(steps) {
  const counts = [0, 0, 0, 0, 0];
  for (const step of steps.slice(-LAG_STEP_COUNT)) {
    step.lag_counts.forEach((count, lag) => (counts[lag] = (counts[lag] ?? 0) + count));
  }
  const bars = counts.map((count, lag) => [String(lag), count / (sum(counts) || 1)]);
  drawBars(getElement("lag-chart"), bars, "blue", { minTopY: 0.5, formatY: formatPercent });
}

function renderSpread(run) {
  const last = MAX_SPREAD_BARS - 1;
  const bars = Array.from({ length: MAX_SPREAD_BARS }, (_, index) => [index === last ? `${last}+` : String(index), 0]);
  for (const [version, count] of Object.entries(run?.version_spread ?? {})) {
    bars[Math.min(Math.max(0, run.version - version), last)][1] += count;
  }
  drawBars(getElement("spread-chart"), bars, "blue", { minTopY: 2, minStepY: 1, formatY: formatCompact });
}

// `columns` is a list of [heading, class name, function from a row and its index to text].
function renderTable(id, rows, emptyText, columns) {
  const header = createElement("tr", "", ...columns.map(([heading, className]) => createElement("th", className === "number" ? className : "", heading)));
  const lines = rows.map((row, index) =>
    createElement("tr", "", ...columns.map(([, className, getText]) => createElement("td", className, String(getText(row, index) ?? "–")))),
  );
  const content = rows.length ? createElement("table", "", header, ...lines) : createElement("p", "empty", emptyText);
  // Replacing an unchanged table would clear the visitor's text selection.
  if (!content.isEqualNode(getElement(id).firstChild)) getElement(id).replaceChildren(content);
}

function renderSamples(samples) {
  renderTable("samples", samples, "No sample has been trained on yet.", [
    ["Sample", "number", (sample) => sample.sample_id],
    ["Worker", "label", (sample) => sample.worker_name],
    ["Prompt", "code", (sample) => sample.prompt],
    ["Completion", "code", (sample) => sample.completion],
    ["Lag", "number", (sample) => sample.lag],
    ["Reward", "number", (sample) => +sample.reward.toFixed(3)],
  ]);
}

function renderLeaderboard(accounts) {
  renderTable("leaderboard", accounts, "No account has credit yet.", [
    ["#", "number", (_, index) => index + 1],
    ["Account", "", (account) => account.account],
    ["Machines", "number", (account) => formatCount(account.machine_count)],
    ["Samples", "number", (account) => formatCount(account.sample_count)],
    ["Tokens", "number", (account) => formatCompact(account.token_count)],
  ]);
}

function renderBans(bans) {
  renderTable("bans", bans, "Nobody is banned.", [
    ["Worker", "number", (ban) => ban.worker_id],
    ["Account", "label", (ban) => ban.account],
    ["Cause", "label", (ban) => ban.cause.replace("_", " ") + (ban.is_lifted ? " (lifted)" : "")],
    ["Evidence", "", (ban) => (ban.evidence_sample_id ? `sample ${ban.evidence_sample_id}: ` : "") + ban.detail],
    ["At version", "number", (ban) => ban.version],
    ["Excluded", "number", (ban) => formatCount(ban.excluded_count)],
    ["Trained on before", "number", (ban) => formatCount(ban.consumed_count)],
  ]);
}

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
addEventListener("hashchange", takeTokenFromLink);
takeTokenFromLink();
pollForever();
