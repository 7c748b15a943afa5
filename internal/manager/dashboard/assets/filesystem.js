// The page of one file system. The URL holds its name and the open directory, so a poll changes neither.

import { createElement, createLink, createMark, createTable, formatBytes, formatClientRule, formatExact, getElement, keepFocus, updateChildren } from "./elements.js";

const POLL_INTERVAL_MILLISECONDS = 5000;
const STALE_TIMEOUT_MILLISECONDS = 2000;
// The share of a quota above which alert RangefsQuotaAlmostReached fires.
const QUOTA_WARNING_RATIO = 0.9;
const FETCH_TIMEOUT_MILLISECONDS = 30_000;

const name = new URLSearchParams(location.search).get("name") ?? "";
// A path stays percent-encoded, as the manager sends it, because a name need not be UTF-8. Only its label is decoded.
const getDirectory = () => /^#path=([^&#]+)/.exec(location.hash)?.[1].replaceAll("%2F", "/") ?? "/";
const decodePath = (path) => new URLSearchParams(`path=${path}`).get("path");
const linkDirectory = (path, label = decodePath(path)) => (path ? createLink(`#path=${path}`, label) : "unresolved");

function formatUse(used, limit, format) {
  if (!limit) return format(used);
  const text = `${format(used)} of ${format(limit)} (${Math.floor((100 * used) / limit)}%)`;
  return used >= limit ? createMark("unavailable", text) : used > QUOTA_WARNING_RATIO * limit ? createMark("degraded", text) : text;
}

function formatHost(host, { client_rules: rules }) {
  const rule = rules?.find((candidate) => candidate.host === host);
  return rule ? createMark("degraded", `${host} (${formatClientRule(rule)})`) : host;
}

const formatUsage = (row) => [linkDirectory(row.path), formatUse(row.bytes, row.max_bytes, formatBytes), formatUse(row.inode_count, row.max_inodes, formatExact)];

// By the id of the element and the key of the report: the header, the count of text columns, and the cells of a row.
const TABLES = {
  usage: [["Directory", "Size", "Inodes"], 1, formatUsage],
  quotas: [["Directory", "Size", "Inodes"], 1, formatUsage],
  directories: [["Directory", "Requests/s"], 1, (row) => [linkDirectory(row.path), formatExact(row.requests_per_second)]],
  clients: [["Host", "Uid", "Requests/s"], 1, (row, report) => [formatHost(row.host, report), `${row.uid}`, formatExact(row.requests_per_second)]],
  partitions: [["Id", "Leader", "Inodes", "Requests/s"], 2, (row) => [`${row.id}`, row.leader || createMark("unavailable", "none"), formatExact(row.inode_count), formatExact(row.requests_per_second)]],
  servers: [["Server", "Partitions", "Requests/s"], 1, (row) => [row.name || createMark("unavailable", "no leader"), formatExact(row.leader_count), formatExact(row.requests_per_second)]],
  snapshots: [["Name", "Time", "State"], 3, (row) => [row.Name, new Date(row.Time).toLocaleString(), row.IsComplete ? "complete" : "incomplete"]],
};

function renderAncestors(directory) {
  const names = directory.split("/").filter(Boolean);
  updateChildren(getElement("ancestors"), linkDirectory("/", `${name}:`),
    ...names.flatMap((label, index) => [" / ", linkDirectory(`/${names.slice(0, index + 1).join("/")}`, decodePath(label))]));
}

function renderReport(report) {
  for (const [id, [header, textColumnCount, formatRow]] of Object.entries(TABLES)) {
    const rows = (report[id] ?? []).map((row) => formatRow(row, report));
    if (id === "quotas" && report.inode_quota) {
      const label = `The whole file system${report.unavailable_partition_count ? ", perhaps without its unavailable partitions" : ""}`;
      rows.unshift([label, "–", formatUse(report.inode_count, report.inode_quota, formatExact)]);
    }
    const note = report.errors[id] ?? (rows.length ? "" : "None.");
    updateChildren(getElement(id), rows.length ? createTable(header, rows, textColumnCount) : "", createElement("p", "muted", note));
  }
  getElement("identity").textContent = `${formatExact(report.requests_per_second)} requests/s`;
  getElement("usage-note").textContent = report.is_usage_partial ? "Only the first entries were compared. 'rangefs du --cached -d 1' has all." : "";
  const missing = report.missing_servers ?? [];
  getElement("client-note").textContent = missing.length ? `Not counted, since they did not answer: ${missing.join(", ")}.` : "";
}

// level is empty while the page is current.
function renderNotice(level, message) {
  document.body.classList.toggle("is-stale", Boolean(level));
  updateChildren(getElement("problems"), ...(level ? [createElement("li", level, message)] : []));
}

const renderStaleness = (cause) => renderNotice("stale", `This page is out of date: ${cause}`);

// The directory of the tables, the request in progress, and the timer of the next.
let shownPath = null;
let request = new AbortController();
let pollTimer;

// Replaces the request in progress.
async function refreshReport() {
  request.abort();
  clearTimeout(pollTimer);
  // Each poll reads from every partition of the file system.
  if (document.hidden) return renderStaleness("it does not poll while it is hidden");
  const [path, { signal }] = [getDirectory(), (request = new AbortController())];
  keepFocus(() => renderAncestors(path));
  const isLoading = path !== shownPath;
  if (isLoading) renderNotice("loading", "Loading…");
  const staleTimer = setTimeout(() => isLoading || document.body.classList.contains("is-stale") || renderStaleness("the manager has not answered yet"), STALE_TIMEOUT_MILLISECONDS);
  try {
    const response = await fetch(`api/filesystem?${new URLSearchParams({ fs: name })}&path=${path}`,
      { signal: AbortSignal.any([signal, AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS)]) });
    if (!response.ok) throw new Error(await response.text());
    const report = await response.json();
    renderNotice("");
    keepFocus(() => renderReport(report));
  } catch (error) {
    if (!signal.aborted) renderStaleness(error.message);
  }
  clearTimeout(staleTimer);
  if (signal.aborted) return;
  shownPath = path;
  pollTimer = setTimeout(refreshReport, POLL_INTERVAL_MILLISECONDS);
}

getElement("name").textContent = `/ ${name}`;
document.title = `rangefs: ${name}`;
addEventListener("hashchange", refreshReport);
document.addEventListener("visibilitychange", refreshReport);
refreshReport();
