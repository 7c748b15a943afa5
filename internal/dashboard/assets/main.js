// Polls the manager and renders its answer.

import { renderCharts } from "./charts.js";
import { createElement, formatBytes, formatCompact, formatExact, formatLatency, getElement } from "./elements.js";
import { renderRanges } from "./ranges.js";
import { renderServers } from "./servers.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
const FETCH_TIMEOUT_MILLISECONDS = 15_000;

let state = null;

function renderHealth(health, problems) {
  document.title = `rangefs: ${health}`;
  document.body.classList.toggle("is-stale", health === "disconnected");
  Object.assign(getElement("health"), { textContent: health, className: `badge ${health}` });
  getElement("problems").replaceChildren(...problems.map(({ level, summary, action }) =>
    createElement("li", level, createElement("strong", "", summary), `Action: ${action}`)));
}

// The manager omits the fields of status that are zero.
function renderTotals({ cluster_id: clusterID, status, history }) {
  const managers = status.managers ?? [];
  const latest = history.at(-1) ?? { read_rate: 0, mutation_rate: 0 };
  getElement("identity").textContent = `cluster ${clusterID} · leader ${managers.find((manager) => manager.is_leader)?.name ?? "unknown"}`;
  getElement("totals").replaceChildren(...[
    ["Requests/s", formatCompact(latest.read_rate + latest.mutation_rate), ""],
    ["Mutation p99", formatLatency(latest.mutation_p99), ""],
    ["Inodes", formatCompact(status.inode_count), formatBytes(status.size_bytes)],
    ["Partitions", formatExact(status.partition_count), status.moving_partition_count ? `${formatExact(status.moving_partition_count)} moving` : ""],
    ["Servers up", formatExact(status.live_server_count), `of ${formatExact(status.server_count)}`],
    ["Managers up", formatExact(managers.filter((manager) => manager.is_live).length), `of ${managers.length}`],
  ].map(([label, value, note]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value, createElement("small", "", note)))));
}

function renderState() {
  if (!state) return;
  renderTotals(state);
  renderCharts(state.history);
  renderRanges(state.file_systems);
  renderServers(state.servers);
}

async function refreshState() {
  try {
    const response = await fetch("api/state", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(await response.text());
    state = await response.json();
    renderHealth(state.health, state.problems);
    renderState();
  } catch (error) {
    const summary = `This page is out of date: ${error.message}`;
    renderHealth("disconnected", [{ level: "unavailable", summary, action: "Open the dashboard of another manager." }]);
  }
}

addEventListener("resize", renderState);
addEventListener("input", renderState);
for (;;) {
  if (!document.hidden) await refreshState();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
}
