// The charts of rates and latencies over time.

import { createElement, createKey, formatCompact, formatLatency, getColor, getElement, prepareCanvas } from "./elements.js";

const MIN_SPAN_MILLISECONDS = 60_000;
const MARGIN = { left: 48, right: 4, top: 8, bottom: 20 };

const RATE_SERIES = [
  { key: "read_rate", label: "reads", color: "read", isFilled: true },
  { key: "mutation_rate", label: "mutations", color: "mutation", isFilled: true },
  { key: "refused_rate", label: "refused", color: "degraded" },
];

const LATENCY_SERIES = [
  { key: "read_p99", medianKey: "read_p50", label: "read", color: "read" },
  { key: "mutation_p99", medianKey: "mutation_p50", label: "mutation", color: "mutation" },
  { key: "fsync_p99", label: "fsync p99", color: "fsync" },
];

// A scale has ticks, and getFraction, which maps a value to [0, 1] or to NaN if it has no position.
function createLinearScale(values) {
  const quarter = Math.max(4, ...values) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(quarter));
  const step = magnitude * [1, 1.5, 2, 2.5, 5, 10].find((factor) => factor * magnitude >= quarter);
  return { ticks: [0, 1, 2, 3, 4].map((index) => index * step), getFraction: (value) => value / (4 * step) };
}

function createLogarithmicScale(values) {
  const exponents = values.filter(Boolean).map(Math.log10);
  const low = Math.floor(Math.min(-4, ...exponents));
  const high = Math.ceil(Math.max(-2, ...exponents));
  return {
    ticks: Array.from({ length: high - low + 1 }, (_, index) => Number(`1e${low + index}`)),
    getFraction: (value) => (value ? (Math.log10(value) - low) / (high - low) : NaN),
  };
}

function drawChart(canvas, history, allSeries, createScale, formatValue) {
  const { context, width, height } = prepareCanvas(canvas);
  const scale = createScale(history.flatMap((point) => allSeries.flatMap(({ key, medianKey }) => [point[key], point[medianKey] ?? 0])));
  const endTime = history.at(-1)?.time ?? Date.now();
  const span = Math.max(MIN_SPAN_MILLISECONDS, endTime - (history[0]?.time ?? endTime));
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const getX = (time) => right - ((endTime - time) / span) * (right - MARGIN.left);
  const getY = (value) => bottom - scale.getFraction(value) * (bottom - MARGIN.top);

  context.textAlign = "right";
  for (const tick of scale.ticks) {
    context.fillStyle = getColor("border");
    context.fillRect(MARGIN.left, Math.round(getY(tick)), right - MARGIN.left, 1);
    context.fillStyle = getColor("muted");
    context.fillText(formatValue(tick), MARGIN.left - 8, getY(tick) + 4);
  }
  ["left", "center", "center", "right"].forEach((alignment, index) => {
    const time = endTime - (span * (3 - index)) / 3;
    context.textAlign = alignment;
    context.fillText(new Date(time).toLocaleTimeString("en", { hourCycle: "h23" }), getX(time), height - 3);
  });

  // A point without a sample interrupts its line.
  const tracePath = (key) => {
    const path = new Path2D();
    history.forEach((point, index) => {
      const isConnected = index > 0 && !Number.isNaN(getY(history[index - 1][key]));
      if (!isConnected) path.moveTo(getX(point.time) - 1, getY(point[key]));
      path.lineTo(getX(point.time), getY(point[key]));
    });
    return path;
  };
  context.lineJoin = "round";
  for (const { key, medianKey, color, isFilled } of history.length ? allSeries.toReversed() : []) {
    context.strokeStyle = context.fillStyle = getColor(color);
    context.lineWidth = 1.75;
    const path = tracePath(key);
    context.stroke(path);
    if (isFilled) {
      path.lineTo(right, bottom);
      path.lineTo(getX(history[0].time), bottom);
      context.globalAlpha = 0.12;
      context.fill(path);
      context.globalAlpha = 1;
    }
    if (medianKey) {
      context.lineWidth = 1.25;
      context.setLineDash([3, 3]);
      context.stroke(tracePath(medianKey));
      context.setLineDash([]);
    }
  }
}

function renderLegend(legend, point, allSeries, formatValue) {
  legend.replaceChildren(...allSeries.map(({ key, medianKey, label, color }) => {
    const values = (medianKey ? [medianKey, key] : [key]).map((name) => formatValue(point?.[name]));
    return createKey(color, `${label} `, createElement("b", "", values.join(" / ")));
  }));
}

export function renderCharts(history) {
  drawChart(getElement("rate-chart"), history, RATE_SERIES, createLinearScale, formatCompact);
  drawChart(getElement("latency-chart"), history, LATENCY_SERIES, createLogarithmicScale, formatLatency);
  renderLegend(getElement("rate-legend"), history.at(-1), RATE_SERIES, formatCompact);
  renderLegend(getElement("latency-legend"), history.at(-1), LATENCY_SERIES, formatLatency);
}
