// Helpers that build DOM elements and format text. Every string becomes a text node, so a name that a user chose is
// never parsed as markup.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.entries(value).forEach(([key, text]) => node.style.setProperty(key, text));
    else if (name === "class") node.setAttribute(name, [value].flat().filter(Boolean).join(" "));
    else if (value !== null) node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const quiet = (words) => html("p", { class: "quiet" }, words);

/**
 * Changes the node `old` to match `fresh`. It keeps the `open` attribute, because the viewer chose whether a list is
 * open.
 */
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (name !== "open" && !fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    // The page's security policy forbids setting a style as an attribute.
    if (name === "style") old.style.cssText = fresh.style.cssText;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  updateChildren(old, fresh);
}

/**
 * Updates the children of `old` to match those of `fresh`. Each new child reuses the old child with its id, or else the
 * next one with its tag.
 */
function updateChildren(old, fresh) {
  const identity = (node) => node.id || node.nodeName;
  const spare = Map.groupBy([...old.childNodes].toReversed(), identity);
  const pairs = [...fresh.childNodes].map((node) => [spare.get(identity(node))?.pop(), node]);
  [...spare.values()].flat().forEach((node) => node.remove());
  let next = old.firstChild;
  for (const [kept, node] of pairs) {
    if (kept) update(kept, node);
    if (kept === next) next = next.nextSibling;
    else old.insertBefore(kept ?? node, next);
  }
}

/**
 * Redraws an element's children in place, so that a click, the focus, a selection and an open list survive the redraw.
 */
export function show(id, ...children) {
  const old = document.getElementById(id);
  updateChildren(old, fill(old.cloneNode(false), {}, children));
}

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const number = (value) => value.toLocaleString("en");

export const percent = (share) => `${Number((share * 100).toPrecision(2))}%`;

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const rate = (value, unit = " ops/s") => COMPACT.format(Math.round(value)) + unit;

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${Number((value / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function duration(ms) {
  const [size, unit] = [[3.6e6, "h"], [6e4, "min"], [1e3, "s"]].find(([size]) => ms >= size) ?? [1, "ms"];
  return `${Number((ms / size).toPrecision(ms < 10 ? 2 : 3))} ${unit}`;
}

export const byName = (one, other) => one.name.localeCompare(other.name, "en", { numeric: true });

/** A key that identifies a cohort or a region across all tenants. */
export const key = (tenant, name) => JSON.stringify([tenant, name]);
