// The page's entry point. It polls one controller replica, and draws the fleet, one rack, its pools and tasks, a forecast and
// the incidents.

import { forecastPanel, incident } from "./deaths.js";
import { Feed, get } from "./feed.js";
import { graph } from "./graph.js";
import { poolPanel } from "./pools.js";
import { taskList } from "./tasks.js";
import { byName, bytes, count, html, quiet, rate, show, sum } from "./text.js";

const KINDS = { processor: "Processors", memory: "Memory", storage: "Storage", switch: "Switches", controller: "Controller" };
const TONES = { healthy: "good", degraded: "warn", stale: "warn", failing: "bad", unknown: "warn" };
const PROBLEMS_MAX = 4;
/** The graph's least width. In a narrower window it scrolls sideways, so that its text keeps its size. */
const GRAPH_WIDTH_MIN = 680;

const element = (id) => document.getElementById(id);
const filter = () => element("filter").value.trim();
const state = { measuredAt: 0, page: 0, impacts: new Map() };

const fleet = new Feed(() => "fleet", (answer, before) => {
  if (answer) measure(answer, before);
  refresh();
});
const detail = new Feed(() => {
  const { rack } = place();
  return rack && `racks/${rack.rack}?filter=${encodeURIComponent(filter())}&page=${state.page}`;
}, draw);
const forecast = new Feed(() => {
  const { rack, picked } = place();
  return picked && `racks/${rack.rack}/what-if/${picked}`;
}, draw);

/**
 * Returns the rack and the picked part that the URL names. It moves any token from the URL to session storage, so that
 * the URL is safe to share.
 */
function place() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) {
    const earlier = sessionStorage.getItem("token");
    sessionStorage.setItem("token", fields.get("token"));
    fields.delete("token");
    history.replaceState(null, "", `#${fields}`);
    // Whatever the page holds was fetched with the earlier token.
    if (fleet.value && earlier !== sessionStorage.getItem("token")) {
      fleet.value = null;
      location.reload();
    }
  }
  const rack = fleet.value?.racks.find((it) => String(it.rack) === fields.get("rack")) ?? fleet.value?.racks[0];
  return { rack, picked: rack?.parts.find((part) => part.name === fields.get("part"))?.name };
}

/**
 * Sets each part's `rate` to its operations per second since the last poll. A new switch restarts the counters, so a
 * negative rate becomes zero.
 */
function measure(answer, before) {
  const earlier = new Map(before?.racks.flatMap((rack) => rack.parts.map((part) => [part.name, part])));
  const seconds = (performance.now() - state.measuredAt) / 1000;
  for (const part of answer.racks.flatMap((rack) => rack.parts)) {
    const last = earlier.get(part.name);
    part.rate = last?.operations ? Math.max(0, part.operations - last.operations) / seconds : 0;
  }
  state.measuredAt = performance.now();
}

/**
 * Returns what died in an incident, or null while it is being fetched. That never changes, so it is fetched only once.
 */
function impactOf(path) {
  if (!state.impacts.has(path)) {
    state.impacts.set(path, null);
    get(path).catch((error) => error).then((impact) => {
      state.impacts.set(path, impact);
      draw();
      if (impact instanceof Error) state.impacts.delete(path);
    });
  }
  return state.impacts.get(path);
}

const load = (part) => (part.kind === "processor" ? part.tasks : part.rate);

/** Returns a function that gives a part's load from 0 to 1, relative to the busiest part of its kind among `parts`. */
function scale(parts) {
  const most = (kind) => Math.max(1, ...parts.filter((part) => part.kind === kind).map(load));
  const peaks = Object.fromEntries(Object.keys(KINDS).map((kind) => [kind, most(kind)]));
  return (part) => (load(part) / peaks[part.kind]).toFixed(2);
}

/** A rack's health as the replica reports it, or "unknown" while the replica does not answer. */
const condition = (rack) => (fleet.trouble ? { severity: "unknown", summary: "health unknown" } : rack.condition);

const tasksOf = (parts) => count(sum(parts, (part) => part.tasks), "task");
const rateOf = (parts) => rate(sum(parts, (part) => part.rate));
const ofKind = (rack, kind) => rack.parts.filter((part) => part.kind === kind).sort(byName);

function tile(rack, current, share) {
  const { severity, summary } = condition(rack);
  const [tone, word, title] = severity === "healthy" && rack.shortfall ? ["warn", "short of room", rack.shortfall] : [TONES[severity], severity, summary];
  const cell = (part) => html("i", { class: [part.kind, part.state], style: { "--load": share(part) } });
  return html("a", { id: `rack-${rack.rack}`, href: `#rack=${rack.rack}`, "aria-current": rack === current },
    html("b", {}, `Rack ${rack.rack}`, html("span", { class: tone, title }, word)),
    html("div", { class: "cells" }, ["processor", "memory", "storage", "switch"].map((kind) => ofKind(rack, kind).map(cell))),
    html("small", {}, `${tasksOf(rack.parts)} · ${rateOf(rack.parts)}`));
}

function partButton(part, picked, share) {
  const work = part.role ?? (part.kind === "processor" ? count(part.tasks, "task") : rate(part.rate, "/s"));
  const words = part.state === "live" ? (part.drained ? "drained" : work) : part.state;
  const room = part.capacity ? `: ${bytes(part.placed)} of ${bytes(part.capacity)} placed` : "";
  const attributes = { id: `part-${part.name}`, "data-part": part.name, "aria-pressed": part.name === picked };
  return html("button", { ...attributes, class: [part.kind, part.state], title: part.name + room, style: { "--load": share(part) } },
    html("b", {}, part.name.replace(/(^|-)r\d+-/, "$1")), html("small", {}, words));
}

function problems(rack, room) {
  const down = rack.services_down.map((it) => `detached task ${it.name} of ${it.tenant} is not running: ${it.cause}`);
  down.push(...rack.services_unready.map((it) => `service ${it.name} of ${it.tenant} is not ready: ${it.cause}`));
  const lines = [...down, ...rack.problems, ...(room?.warnings ?? [])].map((line) => html("p", {}, line));
  const rest = lines.splice(PROBLEMS_MAX);
  return [lines, rest.length > 0 && html("details", { id: "more-problems" }, html("summary", {}, `${rest.length} more`), rest)];
}

function drawRack(rack, picked, room) {
  const [{ severity, summary }, share] = [condition(rack), scale(rack.parts)];
  const memory = room ? ` · memory blades use ${bytes(room.used)} · room for ${bytes(room.left)} of regions and ${bytes(room.left_for_volumes)} of volumes` : "";
  show("rack-name", `Rack ${rack.rack}`);
  show("rack-state", html("b", { class: TONES[severity] }, summary));
  show("rack-load", `${tasksOf(rack.parts)} · ${rateOf(rack.parts)}${memory}`);
  show("problems", problems(rack, room));
  show("parts", Object.entries(KINDS).filter(([kind]) => ofKind(rack, kind).length > 0).map(([kind, name]) =>
    [html("h3", {}, name), html("div", {}, ofKind(rack, kind).map((part) => partButton(part, picked, share)))]));
}

function draw() {
  const { rack, picked } = place();
  const warning = fleet.trouble ?? rack?.stale ?? detail.trouble;
  element("alert").hidden = !warning;
  show("alert", warning && (rack ? `This may be out of date: ${warning}.` : `Nothing to show: ${warning}.`));
  element("content").hidden = !rack;
  element("content").classList.toggle("outdated", Boolean(fleet.trouble));
  if (!rack) return;

  const { racks, tenant, replica } = fleet.value;
  const everyPart = racks.flatMap((it) => it.parts);
  show("totals", [count(racks.length, "rack"), tasksOf(everyPart), rateOf(everyPart)].join(" · "));
  show("viewer", `${tenant === null ? "operator" : `tenant ${tenant}`} · from ${replica}`);
  const fleetShare = scale(everyPart);
  show("fleet", racks.length > 1 && racks.map((it) => tile(it, rack, fleetShare)));

  const told = detail.path?.startsWith(`racks/${rack.rack}?`) && detail.value;
  drawRack(rack, picked, told?.room);
  const part = rack.parts.find((it) => it.name === picked);
  const impact = part?.state !== "dead" && forecast.path === forecast.wanted() ? forecast.value : null;
  const width = Math.max(GRAPH_WIDTH_MIN, element("graph").clientWidth);
  show("pools", told && poolPanel(told.pools, racks.length));
  show("tasks", told && taskList(told.tasks, filter()));
  show("graph", told && graph({ detail: told, forecast: impact, parts: rack.parts, picked, filter: filter(), width }));
  show("forecast", forecastPanel(part, impact, forecast.trouble));
  show("incidents", told && (told.incidents.length ? told.incidents.map((it) => incident(it, rack.rack, impactOf)) : quiet("None so far.")));
}

function refresh() {
  [fleet, detail, forecast].forEach((feed) => feed.follow());
  draw();
}

addEventListener("click", (event) => {
  const { part, page } = event.target.closest("[data-part], [data-page]")?.dataset ?? {};
  if (page) {
    state.page = Number(page);
    refresh();
  } else if (part) {
    const { rack, picked } = place();
    location.hash = new URLSearchParams(part === picked ? { rack: rack.rack } : { rack: rack.rack, part }).toString();
  }
});
element("filter").addEventListener("input", () => {
  state.page = 0;
  refresh();
});
addEventListener("toggle", draw, { capture: true });
addEventListener("resize", draw);
addEventListener("hashchange", () => {
  forecast.trouble = null;
  if (!detail.path?.startsWith(`racks/${place().rack?.rack}?`)) state.page = 0;
  refresh();
});
place();
refresh();
