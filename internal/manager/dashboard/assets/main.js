// Polls the manager and renders its answer.

import { renderCharts } from "./charts.js";
import { createElement, createMark, formatBytes, formatClientRule, formatCompact, formatExact, formatLatency, getElement, keepFocus, updateChildren } from "./elements.js";
import { renderRanges } from "./ranges.js";
import { renderServers } from "./servers.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
// A poll that waits for one silent server takes 1.5 s.
const STALE_TIMEOUT_MILLISECONDS = 2000;
// One that also waits for the managers takes 3 s more.
const STALE_TIMEOUT_WITHOUT_MANAGERS_MILLISECONDS = 5000;
const FETCH_TIMEOUT_MILLISECONDS = 15_000;

let state = null;

function renderHealth(health, problems) {
  document.title = `rangefs: ${health}`;
  document.body.classList.toggle("is-stale", health === "disconnected" || health === "stale");
  Object.assign(getElement("health"), { textContent: health, className: `badge ${health}` });
  updateChildren(getElement("problems"), ...problems.map(({ level, summary, action }) =>
    createElement("li", level, createElement("strong", "", summary), `Action: ${action}`)));
}

function renderStaleness(health, cause) {
  renderHealth(health, [{ level: "unavailable", summary: `This page is out of date: ${cause}`, action: "Open the dashboard of another manager." }]);
}

// Withdraws the verdict and its advice.
function markStale(cause) {
  if (getElement("health").textContent !== "disconnected") renderStaleness("stale", cause);
}

// The manager omits the fields of status that are zero.
function renderTotals({ cluster_id: clusterID, status, history, managers_down: areManagersDown }) {
  const managers = areManagersDown ? [] : (status.managers ?? []);
  const latest = history.at(-1) ?? { read_rate: 0, mutation_rate: 0 };
  updateChildren(getElement("identity"), `cluster ${clusterID} · leader ${managers.find((manager) => manager.is_leader)?.name ?? "unknown"}`);
  const managerTotals = [
    ["Inodes", formatCompact(status.inode_count), status.unavailable_partition_count ? "may omit the unavailable partitions" : formatBytes(status.size_bytes)],
    ["Partitions", formatExact(status.partition_count), status.moving_partition_count ? `${formatExact(status.moving_partition_count)} moving` : ""],
    ["Servers up", formatExact(status.live_server_count), `of ${formatExact(status.server_count)}`],
    ["Managers up", formatExact(managers.filter((manager) => manager.is_live).length), `of ${managers.length}`],
  ];
  updateChildren(getElement("totals"), ...[
    ["Requests/s", formatCompact(latest.read_rate + latest.mutation_rate), ""],
    ["Mutation p99", formatLatency(latest.mutation_p99), ""],
    ...managerTotals.map((row) => (areManagersDown ? [row[0], "–", ""] : row)),
  ].map(([label, value, note]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value, createElement("small", "", note)))));
}

function renderClientRules({ status, managers_down: areManagersDown }) {
  const rules = areManagersDown ? [] : (status.client_rules?.rules?.rules ?? []);
  updateChildren(getElement("client-rules"),
    ...rules.flatMap((rule, index) => [index ? ", " : "Client hosts: ", createMark("degraded", `${rule.host} ${formatClientRule(rule)}`)]));
}

function renderState() {
  if (!state) return;
  renderTotals(state);
  renderCharts(state.history);
  keepFocus(() => renderRanges(state.file_systems, state.managers_down));
  renderServers(state.servers, state.managers_down);
  renderClientRules(state);
}

async function refreshState() {
  const staleTimeout = state?.managers_down ? STALE_TIMEOUT_WITHOUT_MANAGERS_MILLISECONDS : STALE_TIMEOUT_MILLISECONDS;
  const staleTimer = setTimeout(markStale, staleTimeout, "the manager has not answered yet");
  try {
    const response = await fetch("api/state", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(await response.text());
    state = await response.json();
    renderHealth(state.health, state.problems);
    renderState();
  } catch (error) {
    renderStaleness("disconnected", error.message);
  }
  clearTimeout(staleTimer);
}

addEventListener("resize", renderState);
addEventListener("input", renderState);
document.addEventListener("freeze", () => markStale("the browser suspended it"));
// A hidden page polls too, since its title shows the health.
for (;;) {
  await refreshState();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
}
