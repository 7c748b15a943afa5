// DOM construction and number formats. Strings only ever become text nodes.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createLink = (href, label) => Object.assign(createElement("a", "", label), { href });

// Like replaceChildren, but keeps the nodes that have not changed, and so the text selection and the focus in them.
export function updateChildren(parent, ...children) {
  const nodes = children.map((child) => (typeof child === "string" ? document.createTextNode(child) : child));
  const getTag = (node) => (node.nodeType === Node.TEXT_NODE ? node : node.cloneNode());
  nodes.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (getTag(old).isEqualNode(getTag(node))) updateChildren(old, ...node.childNodes);
    else old.replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

// Calls render, and gives the focus to the replacement of the link or the canvas that had it.
export function keepFocus(render) {
  const { href, ariaLabel } = document.activeElement;
  const container = document.activeElement.parentElement?.closest("[id]");
  render();
  if (!(href || ariaLabel) || document.activeElement !== document.body) return;
  const candidates = [...container.querySelectorAll("a, canvas")];
  (candidates.find((element) => element.href === href && element.ariaLabel === ariaLabel) ?? container).focus({ preventScroll: true });
}

export const createMark = (level, ...children) => createElement("span", `key ${level}`, ...children);

export const formatClientRule = (rule) => (rule.is_blocked ? "blocked" : `limited to ${formatExact(rule.requests_per_second)} requests/s`);

export const getElement = (id) => document.getElementById(id);

export const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export function createKey(color, ...children) {
  const key = createElement("span", "key", ...children);
  key.style.setProperty("--key", `var(--${color})`);
  return key;
}

// The first textColumnCount columns are left-aligned.
export function createTable(header, rows, textColumnCount) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createElement(tag, index < textColumnCount ? "text" : "", cell)));
  return createElement("table", "", createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

// Clears the canvas and scales it to its CSS size on this display.
export function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { context, width, height };
}

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const exactFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export const formatCompact = (value = 0) => compactFormat.format(value < 10 ? Math.round(value * 10) / 10 : Math.round(value));
export const formatExact = (value = 0) => exactFormat.format(value);

export function formatLatency(seconds) {
  if (!seconds) return "–";
  const [scale, unit] = seconds < 1e-3 ? [1e6, "µs"] : seconds < 1 ? [1e3, "ms"] : [1, "s"];
  return `${Number((seconds * scale).toPrecision(2))} ${unit}`;
}

export function formatBytes(byteCount = 0) {
  const exponent = Math.min(4, Math.floor(Math.log2(byteCount || 1) / 10));
  return `${Number((byteCount / 1024 ** exponent).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}
