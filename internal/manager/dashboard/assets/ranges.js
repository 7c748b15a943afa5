// The partitions of each file system, in the order of their inode ranges, as cells on a canvas.

import { createElement, createKey, createLink, createMark, createTable, formatCompact, formatExact, getColor, getElement, prepareCanvas, updateChildren } from "./elements.js";

const MAX_FILE_SYSTEM_COUNT = 8;
const MAX_CANVAS_HEIGHT = 96;
const FETCH_TIMEOUT_MILLISECONDS = 4000;
const MAX_FILL_LEVEL = 9;
// The partitions in one answer of api/partitions.
const DETAIL_ROW_COUNT = 8;
// In drawing order, so that a fault stays visible where many partitions share a pixel.
const STATES = { s: "sealed", f: "full", o: "open", d: "degraded", u: "unavailable" };
// [width, height] of a cell with its gap. The first that fits is used.
const CELL_SIZES = [[16, 32], [10, 22], [7, 14], [6, 6], [4, 4], [3, 3], [2, 2], [1, 1]];

// The file system and the first partition whose details are shown, and the table of those.
let selection = null;
const details = createElement("div", "table details");
// The rows that are shown, by name. They outlast a poll, and with them the scroll position and the focus.
let rowsByName = new Map();

function computeLayout(partitionCount, width) {
  const countRows = ([cellWidth]) => Math.ceil(partitionCount / Math.floor(width / cellWidth));
  const isFitting = (size) => countRows(size) * size[1] <= MAX_CANVAS_HEIGHT;
  const size = CELL_SIZES.find(isFitting) ?? CELL_SIZES.at(-1);
  return { cellWidth: size[0], cellHeight: size[1], columnCount: Math.floor(width / size[0]), rowCount: Math.max(1, countRows(size)) };
}

function drawCells(canvas, { name, states, fill_levels: fillLevels }) {
  const { cellWidth, cellHeight, columnCount, rowCount } = computeLayout(states.length, canvas.clientWidth);
  canvas.style.height = `${rowCount * cellHeight}px`;
  const { context } = prepareCanvas(canvas);
  const gap = cellWidth >= 10 ? 2 : cellWidth >= 3 ? 1 : 0;
  const [width, height] = [cellWidth - gap, cellHeight - gap];
  for (const [letter, state] of Object.entries(STATES)) {
    context.fillStyle = getColor(state);
    const isFault = "du".includes(letter);
    const padding = isFault && width < 3 ? 1 : 0;
    for (let index = states.indexOf(letter); index >= 0; index = states.indexOf(letter, index + 1)) {
      const [x, y] = [(index % columnCount) * cellWidth, Math.floor(index / columnCount) * cellHeight];
      let filledHeight = height;
      if (height > 10 && !isFault) {
        filledHeight = Math.round((height * fillLevels[index]) / MAX_FILL_LEVEL);
        context.globalAlpha = 0.25;
        context.fillRect(x, y, width, height);
        context.globalAlpha = 1;
      }
      context.fillRect(x - padding, y + height - filledHeight - padding, width + 2 * padding, filledHeight + 2 * padding);
    }
  }
  const getIndex = ({ offsetX, offsetY }) =>
    Math.max(0, Math.min(states.length - 1, Math.floor(offsetY / cellHeight) * columnCount + Math.floor(offsetX / cellWidth)));
  canvas.onmousemove = (event) => {
    canvas.title = `Range ${formatExact(getIndex(event) + 1)} of ${formatExact(states.length)}: ${STATES[states[getIndex(event)]]}`;
  };
  const select = (firstIndex) => {
    selection = firstIndex === null ? null : { name, firstIndex };
    details.replaceChildren();
    canvas.after(details);
    loadDetails(states);
  };
  const getSelectedIndex = () => (selection?.name === name ? selection.firstIndex : null);
  canvas.onclick = (event) => select(getSelectedIndex() === getIndex(event) ? null : getIndex(event));
  canvas.onkeydown = (event) => {
    const current = getSelectedIndex();
    const next = { Enter: current === null ? 0 : null, ArrowLeft: (current ?? 0) - DETAIL_ROW_COUNT, ArrowRight: (current ?? 0) + DETAIL_ROW_COUNT, Home: 0, End: Infinity }[event.key];
    if (next === undefined) return;
    event.preventDefault();
    select(next === null ? null : Math.max(0, Math.min(states.length - 1, next)));
  };
  Object.assign(canvas, { tabIndex: 0, ariaLabel: `Partitions of ${name}. Enter shows details, and the arrow keys move them.` });
}

async function loadDetails(states) {
  const requested = selection;
  if (!requested) return;
  let content;
  try {
    const response = await fetch(`api/partitions?${new URLSearchParams({ fs: requested.name, first: requested.firstIndex })}`,
      { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(await response.text());
    const rows = (await response.json()).map((partition, offset) => {
      const state = STATES[states[requested.firstIndex + offset]] ?? "open";
      const replicas = partition.replicas.filter((replica) => replica !== partition.leader).join(", ");
      return [
        `${partition.id}`, createKey(state, state), `[${partition.start}, ${partition.end === "0" ? "∞" : partition.end})`,
        partition.leader || "–", replicas, formatExact(partition.inode_count), formatExact(partition.request_rate),
      ];
    });
    content = createTable(["Id", "State", "Inode range", "Leader", "Followers", "Inodes", "Req/s"], rows, 5);
  } catch (error) {
    content = error.message;
  }
  if (selection === requested) updateChildren(details, content);
}

const linkFileSystem = (name) => createLink(`filesystem.html?${new URLSearchParams({ name })}`, name);

const getFault = ({ states }) => [..."ud"].filter((letter) => states.includes(letter)).map((letter) => STATES[letter])[0];

// Moves no row that stays, since that would reset it. Both lists are in the order of the names.
function arrangeRows(container, names) {
  const createRow = () => createElement("div", "file-system", createElement("div", "summary"), createElement("canvas", ""));
  rowsByName.forEach((row, name) => names.includes(name) || row.remove());
  rowsByName = new Map(names.map((name) => [name, rowsByName.get(name) ?? createRow()]));
  [...rowsByName.values()].forEach((row, index) => row.isConnected || container.insertBefore(row, container.children[index] ?? null));
}

function renderOthers(others) {
  const createItem = (fileSystem) => {
    const [link, fault] = [linkFileSystem(fileSystem.name), getFault(fileSystem)];
    return fault ? createMark(fault, link, ` (${fault})`) : link;
  };
  updateChildren(getElement("other-file-systems"), ...others.flatMap((fileSystem, index) => [index ? ", " : "Others: ", createItem(fileSystem)]));
}

export function renderRanges(fileSystems, areManagersDown) {
  getElement("state-legend").replaceChildren(...[..."osfdu"].map((letter) => createKey(STATES[letter], STATES[letter])));
  const filter = getElement("file-system-filter").value.toLowerCase();
  const getSeverity = ({ states }) => (states.includes("u") ? 2 : Number(states.includes("d")));
  const matches = fileSystems.filter(({ name }) => name.toLowerCase().includes(filter));
  // The one with open details stays. The rows are in the order of their names, so that they do not move with the load.
  const shown = matches
    .toSorted((a, b) => (b.name === selection?.name) - (a.name === selection?.name) || getSeverity(b) - getSeverity(a) || b.request_rate - a.request_rate)
    .slice(0, MAX_FILE_SYSTEM_COUNT)
    .sort((a, b) => a.name.localeCompare(b.name));
  const container = getElement("file-systems");
  container.classList.toggle("is-outdated", areManagersDown);
  arrangeRows(container, shown.map(({ name }) => name));
  for (const fileSystem of shown) {
    const { name, states, inode_count: inodeCount, request_rate: requestRate } = fileSystem;
    const inodes = `${formatCompact(inodeCount)} inodes${states.includes("u") ? " or more" : ""}`;
    const activity = areManagersDown ? "as of the managers' last answer" : `${formatCompact(requestRate)} requests/s`;
    const figures = `${formatExact(states.length)} partitions · ${inodes} · ${activity}`;
    const [summary, canvas] = rowsByName.get(name).children;
    updateChildren(summary, createElement("strong", "", linkFileSystem(name)), createElement("span", "muted", figures));
    drawCells(canvas, fileSystem);
    if (name === selection?.name) {
      if (canvas.nextSibling !== details) canvas.after(details);
      loadDetails(states);
    }
  }
  renderOthers(matches.filter((fileSystem) => !shown.includes(fileSystem)).sort((a, b) => getSeverity(b) - getSeverity(a)));
  const omitted = matches.length > shown.length ? `${shown.length} of ${formatExact(matches.length)} file systems: those with faults, then the busiest. ` : "";
  getElement("file-system-note").textContent = fileSystems.length
    ? `${omitted}Each cell is a partition, from inode 1 on, filled towards its size threshold. Click one, or press Enter and the arrow keys, for details.`
    : areManagersDown ? "The file systems are unknown until the managers answer."
    : "There is no file system yet. Create one with 'rangefs fs create NAME'.";
}
