// Elements and words. Every string becomes a text node, so nothing that a user named is ever read as markup.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.entries(value).forEach(([key, text]) => node.style.setProperty(key, text));
    else if (name === "class") node.setAttribute(name, [value].flat().filter(Boolean).join(" "));
    else node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return node;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Replaces an element's children, unless they are the same: a redraw would drop the selection and the tooltip. */
export function show(id, ...children) {
  const old = document.getElementById(id);
  const fresh = fill(old.cloneNode(false), {}, children);
  if (fresh.isEqualNode(old)) return;
  const focused = old.contains(document.activeElement) && document.activeElement.id;
  old.replaceChildren(...fresh.childNodes);
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
}

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const number = (value) => value.toLocaleString("en");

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

/** Names a cohort or a region among all tenants'. */
export const key = (tenant, name) => JSON.stringify([tenant, name]);
