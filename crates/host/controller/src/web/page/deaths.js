// Draws the what-if forecast and the past incidents. Each shows a preview that the viewer can expand to the full list.

import { count, duration, html, number, quiet, sum } from "./text.js";

const PREVIEW_MAX = 5;
const LISTS = {
  tasks: (n) => count(n, "task"),
  stranded: (n) => `${count(n, "service")} could not restart`,
  broken: (n) => count(n, "broken region"),
  unavailable: (n) => count(n, "unavailable volume"),
  hurt: (n) => (n === 1 ? "loses a copy" : `${number(n)} lose a copy`),
  private: (n) => `${count(n, "task")}, ${n === 1 ? "loses" : "each loses"} a copy`,
};

const size = (...lists) => sum(lists.flat(), (it) => it.names.length);

/** The entries of a forecast or an incident, the gravest kind first, and within each kind the largest. */
function entries(impact) {
  return Object.entries(LISTS).flatMap(([list, words]) =>
    impact[list].toSorted((one, other) => other.names.length - one.names.length).map((it) => ({ ...it, note: words(it.names.length) })));
}

function entry(it, inFull) {
  const title = it.names.length > 1 ? it.pattern : it.names[0];
  return html("li", {}, html("b", {}, title), html("small", {}, ` ${it.note} · ${it.tenant}`), html("p", {}, it.cause),
    inFull && it.names.length > 1 && html("p", { class: "names" }, it.names.join(", ")));
}

/** A collapsible list, whose contents are drawn only while it is open. */
function whole(id, words, draw) {
  return html("details", { id, class: "whole" }, html("summary", {}, words), document.getElementById(id)?.open && draw());
}

export function forecastPanel(part, impact, trouble) {
  if (!part) return [html("h2", {}, "What if"), quiet("Pick a part to see who would die with it. Nothing is harmed.")];
  const title = html("h2", {}, `If ${part.name} died now`);
  if (part.state === "dead") return [title, quiet(`${part.name} is dead already.`)];
  const outages = part.outages.map((outage) => html("p", { class: "bad" }, `Outage: ${outage}.`));
  if (!impact) return [title, outages, quiet(trouble ?? "Asking the switch…")];
  const figure = (value, tone, one, many) => html("div", { class: value ? tone : "quiet" }, html("b", {}, number(value)), value === 1 ? one : many);
  const all = entries(impact);
  const isCut = all.length > PREVIEW_MAX || all.some((it) => it.names.length > 1);
  return [
    title,
    outages,
    impact.shortfalls.map((warning) => html("p", { class: "warn" }, `No room: ${warning}.`)),
    trouble && html("p", { class: "warn" }, `This may be out of date: ${trouble}.`),
    html("div", { class: "figures" },
      figure(size(impact.tasks), "bad", "task dies", "tasks die"),
      impact.stranded.length > 0 && figure(size(impact.stranded), "bad", "cannot restart", "cannot restart"),
      figure(size(impact.broken), "bad", "region breaks", "regions break"),
      impact.unavailable.length > 0 && figure(size(impact.unavailable), "bad", "volume unavailable", "volumes unavailable"),
      figure(size(impact.hurt, impact.private), "warn", "loses a copy", "lose a copy")),
    html("ul", {}, all.slice(0, PREVIEW_MAX).map((it) => entry(it, false))),
    isCut && whole("forecast-whole", `All ${number(size(all) - size(impact.stranded))} by name`, () => html("ul", {}, all.map((it) => entry(it, true)))),
  ];
}

/** Draws one incident. `impactOf` returns what died in it, or an error, or nothing while that is being fetched. */
export function incident(it, rack, impactOf) {
  const when = (ms) => (ms === null ? "waiting" : ms === 0 ? "0" : `${ms < 0 ? "−" : "+"}${duration(Math.abs(ms))}`);
  const names = it.examples.join(", ") + (it.tasks > it.examples.length ? ", …" : "");
  const broke = it.regions > 0 ? `${count(it.regions, "region")} broke · ` : "";
  const died = it.tasks ? `${count(it.tasks, "task")} died: ${names}` : "No task died";
  const list = () => {
    const impact = impactOf(`racks/${rack}/incidents/${it.seq}`);
    return impact?.tasks ? html("ul", {}, entries(impact).map((one) => entry(one, true))) : quiet(impact?.message ?? "Asking…");
  };
  return html("article", { id: `incident-${rack}-${it.seq}`, "data-parts": it.parts.join(" ") },
    html("h3", {}, it.parts.join(", ") || "A task failed", html("time", {}, new Date(it.unix_ms).toLocaleTimeString("en-GB"))),
    it.causes.map((cause) => html("p", {}, cause)),
    html("p", { class: it.tasks + it.regions ? "bad" : "good" }, broke + died),
    it.tasks + it.regions > 0 && whole(`whole-${rack}-${it.seq}`, "Who, and why", list),
    html("ol", {}, it.steps.map(([name, ms]) =>
      html("li", { class: [name.replace(" ", "-"), ms === null && "pending"] }, name, html("b", {}, when(ms))))),
    it.remarks.map(quiet));
}
