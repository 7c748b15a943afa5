// The page of one file system. The URL holds its name and the open directory, so a poll changes neither.

import { createElement, createLink, createTable, formatBytes, formatExact, getElement, keepFocus } from "./elements.js";

const POLL_INTERVAL_MILLISECONDS = 5000;
const FETCH_TIMEOUT_MILLISECONDS = 30_000;

const name = new URLSearchParams(location.search).get("name") ?? "";
const getDirectory = () => new URLSearchParams(location.hash.slice(1)).get("path") ?? "/";
const linkDirectory = (path, label = path) => (path ? createLink(`#${new URLSearchParams({ path })}`, label) : "unresolved");
const formatUse = (used, limit, format) => (limit ? `${format(used)} of ${format(limit)} (${Math.floor((100 * used) / limit)}%)` : format(used));
const formatUsage = (row) => [linkDirectory(row.path), formatUse(row.bytes, row.max_bytes, formatBytes), formatUse(row.inode_count, row.max_inodes, formatExact)];

// By the id of the element and the key of the report: the header, the count of text columns, and the cells of a row.
const TABLES = {
  usage: [["Directory", "Size", "Inodes"], 1, formatUsage],
  quotas: [["Directory", "Size", "Inodes"], 1, formatUsage],
  directories: [["Directory", "Requests/s"], 1, (row) => [linkDirectory(row.path), formatExact(row.requests_per_second)]],
  clients: [["Host", "Uid", "Requests/s"], 1, (row) => [row.host, `${row.uid}`, formatExact(row.requests_per_second)]],
  partitions: [["Id", "Leader", "Inodes", "Requests/s"], 2, (row) => [`${row.id}`, row.leader || "none", formatExact(row.inode_count), formatExact(row.requests_per_second)]],
  servers: [["Server", "Partitions", "Requests/s"], 1, (row) => [row.name || "no leader", formatExact(row.leader_count), formatExact(row.requests_per_second)]],
  snapshots: [["Name", "Time", "State"], 3, (row) => [row.Name, new Date(row.Time).toLocaleString(), row.IsComplete ? "complete" : "incomplete"]],
};

function renderAncestors(directory) {
  const names = directory.split("/").filter(Boolean);
  getElement("ancestors").replaceChildren(linkDirectory("/", `${name}:`),
    ...names.flatMap((label, index) => [" / ", linkDirectory(`/${names.slice(0, index + 1).join("/")}`, label)]));
}

function renderReport(report) {
  for (const [id, [header, textColumnCount, formatRow]] of Object.entries(TABLES)) {
    const rows = (report[id] ?? []).map(formatRow);
    getElement(id).replaceChildren(rows.length ? createTable(header, rows, textColumnCount) : createElement("p", "muted", report.errors[id] ?? "None."));
  }
  getElement("identity").textContent = `${formatExact(report.requests_per_second)} requests/s`;
  getElement("usage-note").textContent = report.is_usage_partial ? "Only the first entries were compared. 'rangefs du --cached -d 1' has all." : "";
  const missing = report.missing_servers ?? [];
  getElement("client-note").textContent = missing.length ? `Not counted, since they did not answer: ${missing.join(", ")}.` : "";
}

function renderFailure(message) {
  document.body.classList.toggle("is-stale", Boolean(message));
  getElement("problems").replaceChildren(...(message ? [createElement("li", "unavailable", `This page is out of date: ${message}`)] : []));
}

async function refreshReport() {
  const path = getDirectory();
  keepFocus(() => renderAncestors(path));
  try {
    const response = await fetch(`api/filesystem?${new URLSearchParams({ fs: name, path })}`, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(await response.text());
    const report = await response.json();
    if (path === getDirectory()) keepFocus(() => renderReport(report));
    renderFailure("");
  } catch (error) {
    renderFailure(error.message);
  }
}

getElement("name").textContent = `/ ${name}`;
document.title = `rangefs: ${name}`;
addEventListener("hashchange", refreshReport);
for (;;) {
  // Each poll reads from every partition of the file system.
  if (!document.hidden) await refreshReport();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLISECONDS));
}
