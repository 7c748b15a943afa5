// One bar for each server, and a table of those that most need attention.

import { createMark, createTable, formatExact, formatLatency, getColor, getElement, prepareCanvas, updateChildren } from "./elements.js";

const MAX_ROW_COUNT = 8;
const STATE_COLORS = { down: "unavailable", stalled: "unavailable", slow: "degraded", starting: "degraded", draining: "degraded", up: "read", drained: "fsync" };

function drawBars(canvas, servers, maxRate) {
  const { context, width, height } = prepareCanvas(canvas);
  const pitch = width / servers.length;
  const barWidth = pitch < 3 ? pitch : Math.min(pitch * 0.8, 64);
  for (const [state, color] of Object.entries(STATE_COLORS).toReversed()) {
    context.fillStyle = getColor(color);
    servers.forEach((server, index) => {
      const barHeight = color === "unavailable" ? height : Math.max(2, (height * server.request_rate) / maxRate);
      if (server.state === state) context.fillRect((index + 0.5) * pitch - barWidth / 2, height - barHeight, barWidth, barHeight);
    });
  }
  canvas.onmousemove = ({ offsetX }) => {
    const server = servers[Math.floor(offsetX / pitch)];
    canvas.title = server ? `${server.name}: ${server.state}, ${formatExact(server.request_rate)} requests/s` : "";
  };
}

export function renderServers(servers, areManagersDown) {
  const rates = servers.map((server) => server.request_rate);
  const maxRate = Math.max(1, ...rates);
  const meanRate = rates.reduce((sum, rate) => sum + rate, 0) / servers.filter((server) => server.state === "up").length;
  getElement("server-summary").textContent = meanRate >= 1 && meanRate < Infinity ? `busiest is ${(maxRate / meanRate).toFixed(1)}× the mean` : "";
  const { compare } = new Intl.Collator("en", { numeric: true });
  drawBars(getElement("server-chart"), servers.toSorted((a, b) => compare(a.name, b.name)), maxRate);

  const filter = getElement("server-filter").value.toLowerCase();
  const getRank = (server) => Object.keys(STATE_COLORS).indexOf(server.state);
  const matches = servers
    .filter((server) => `${server.name} ${server.zone}`.toLowerCase().includes(filter))
    .sort((a, b) => getRank(a) - getRank(b) || b.request_rate - a.request_rate);
  const rows = matches.slice(0, MAX_ROW_COUNT).map((server) => [
    server.name, server.zone || "–", createMark(server.state, server.state),
    formatExact(server.request_rate), formatLatency(server.fsync_p99),
    ...[server.leader_count, server.replica_count].map((count) => (areManagersDown ? "–" : formatExact(count))),
  ]);
  updateChildren(getElement("servers"), createTable(["Server", "Zone", "State", "Requests/s", "fsync p99", "Leaders", "Replicas"], rows, 3));
  getElement("server-note").textContent =
    matches.length > rows.length ? `${rows.length} of ${formatExact(matches.length)} servers: those that are down, stalled or slow, then the busiest.` : "";
}
