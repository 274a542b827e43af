// Polls one controller replica, and draws the fleet, one rack, a forecast and the incidents.

import { graph } from "./graph.js";
import { byName, bytes, count, duration, html, number, rate, show, sum } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 8000;
const CASUALTIES_MAX = 6;
const KINDS = { processor: "Processors", memory: "Memory", storage: "Storage", switch: "Switches", controller: "Controller" };

const element = (id) => document.getElementById(id);
const state = { fleet: null, at: 0, detail: null, forecast: null, trouble: null, polls: 0 };

/** The address names the rack and the picked part. A credential is taken out of it, so that it can be shared. */
function place() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) {
    sessionStorage.setItem("token", fields.get("token"));
    fields.delete("token");
    history.replaceState(null, "", `#${fields}`);
  }
  const rack = state.fleet?.racks.find((it) => String(it.rack) === fields.get("rack")) ?? state.fleet?.racks[0];
  return { rack, picked: rack?.parts.find((part) => part.name === fields.get("part"))?.name };
}

async function get(path) {
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}` };
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error("this controller replica does not answer; `fatewire page` prints the address of one that does");
  });
  if (response.status === 401) state.fleet = null;
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/** Gives each part its operations a second since the last poll. A new switch counts from zero again. */
function measure(fleet, at) {
  const before = new Map(state.fleet?.racks.flatMap((rack) => rack.parts.map((part) => [part.name, part])));
  const seconds = (at - state.at) / 1000;
  for (const part of fleet.racks.flatMap((rack) => rack.parts)) {
    const last = before.get(part.name);
    part.rate = last?.operations ? Math.max(0, part.operations - last.operations) / seconds : 0;
  }
  Object.assign(state, { fleet, at });
}

async function pollRack() {
  const { rack, picked } = place();
  if (!rack) return;
  const poll = ++state.polls;
  const whatIf = picked && get(`racks/${rack.rack}/what-if/${picked}`).catch((error) => error);
  const [detail, forecast] = await Promise.all([get(`racks/${rack.rack}`).catch(() => null), whatIf]);
  if (poll !== state.polls) return;
  Object.assign(state, { detail: detail && { ...detail, rack: rack.rack }, forecast });
}

async function poll() {
  try {
    place();
    measure(await get("fleet"), performance.now());
    state.trouble = null;
    await pollRack();
  } catch (error) {
    state.trouble = error.message;
  }
  draw();
  setTimeout(() => (document.hidden ? document.addEventListener("visibilitychange", poll, { once: true }) : poll()), POLL_MS);
}

const load = (part) => (part.kind === "processor" ? part.tasks : part.rate);

/** A part's load, from 0 to 1, against the busiest of its kind among `parts`. */
function scale(parts) {
  const most = (kind) => Math.max(1, ...parts.filter((part) => part.kind === kind).map(load));
  const peaks = Object.fromEntries(Object.keys(KINDS).map((kind) => [kind, most(kind)]));
  return (part) => (load(part) / peaks[part.kind]).toFixed(2);
}

function condition(rack) {
  const inState = (wanted) => rack.parts.filter((part) => part.state === wanted).length;
  if (rack.stale) return ["warn", "stale"];
  if (!rack.serving) return ["bad", "not serving"];
  const exposed = rack.colocated_groups ? ", copies share a host" : "";
  if (inState("dead")) return ["bad", `${inState("dead")} dead${exposed}`];
  if (inState("suspect")) return ["warn", `${inState("suspect")} suspect${exposed}`];
  if (rack.colocated_groups) return ["warn", `degraded${exposed}`];
  if (rack.rebuilding_groups) return ["warn", "rebuilding"];
  return rack.degraded_groups ? ["warn", "degraded"] : ["good", "healthy"];
}

const tasksOf = (parts) => count(sum(parts, (part) => part.tasks), "task");
const rateOf = (parts) => rate(sum(parts, (part) => part.rate));
const ofKind = (rack, kind) => rack.parts.filter((part) => part.kind === kind).sort(byName);

function tile(rack, current, share) {
  const [tone, words] = condition(rack);
  const cell = (part) => html("i", { class: [part.kind, part.state], style: { "--load": share(part) } });
  return html("a", { id: `rack-${rack.rack}`, href: `#rack=${rack.rack}`, "aria-current": rack === current },
    html("b", {}, `Rack ${rack.rack}`, html("span", { class: tone }, words)),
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

function forecastPanel(picked, forecast) {
  if (!picked) return [html("h2", {}, "What if"), html("p", { class: "quiet" }, "Pick a part to see who would die with it. Nothing is harmed.")];
  const title = html("h2", {}, `If ${picked} died now`);
  if (!forecast || forecast instanceof Error) return [title, html("p", { class: "quiet" }, forecast?.message ?? "Asking the switch…")];
  const dying = sum(forecast.cohorts, (it) => it.count);
  const entries = [
    ...forecast.cohorts.toSorted((one, other) => other.count - one.count)
      .map((it) => ({ ...it, name: it.count > 1 ? it.pattern : it.name, note: count(it.count, "task") })),
    ...forecast.broken.map((it) => ({ ...it, note: "region" })),
  ];
  const figure = (value, tone, words) => html("div", { class: value ? tone : "quiet" }, html("b", {}, number(value)), words);
  return [
    title,
    html("div", { class: "figures" },
      figure(dying, "bad", dying === 1 ? "task dies" : "tasks die"),
      figure(forecast.broken.length, "bad", forecast.broken.length === 1 ? "region breaks" : "regions break"),
      figure(forecast.hurt.length, "warn", forecast.hurt.length === 1 ? "loses a copy" : "lose a copy")),
    html("ul", {}, entries.slice(0, CASUALTIES_MAX).map((it) =>
      html("li", {}, html("b", {}, it.name), html("small", {}, ` ${it.note} · ${it.tenant}`), html("p", {}, it.cause)))),
    entries.length > CASUALTIES_MAX && html("p", { class: "quiet" }, html("code", {}, `fatewire what-if ${picked}`), " lists them all."),
  ];
}

function incident(it) {
  const when = (ms) => (ms === null ? "waiting" : ms === 0 ? "0" : `${ms < 0 ? "−" : "+"}${duration(Math.abs(ms))}`);
  const names = it.examples.join(", ") + (it.tasks > it.examples.length ? ", …" : "");
  const broke = it.regions > 0 ? `${count(it.regions, "region")} broke · ` : "";
  const toll = it.tasks ? `${count(it.tasks, "task")} died: ${names}` : "No task died";
  return html("article", {},
    html("h3", {}, it.parts.join(", ") || "A task crashed", html("time", {}, new Date(it.unix_ms).toLocaleTimeString("en-GB"))),
    html("p", {}, it.cause),
    html("p", { class: it.tasks + it.regions ? "bad" : "good" }, broke + toll),
    html("ol", {}, it.steps.map(([name, ms]) =>
      html("li", { class: [name.replace(" ", "-"), ms === null && "pending"] }, name, html("b", {}, when(ms))))));
}

function draw() {
  const { fleet, trouble } = state;
  const { rack, picked } = place();
  const warning = trouble ?? rack?.stale;
  element("alert").hidden = !warning;
  show("alert", warning && (fleet ? `This may be out of date: ${warning}.` : `Nothing to show: ${warning}.`));
  element("content").hidden = !rack;
  if (!rack) return;

  const everyPart = fleet.racks.flatMap((it) => it.parts);
  show("totals", [count(fleet.racks.length, "rack"), tasksOf(everyPart), rateOf(everyPart)].join(" · "));
  show("viewer", `${fleet.tenant === null ? "operator" : `tenant ${fleet.tenant}`} · from ${fleet.replica}`);
  const fleetShare = scale(everyPart);
  show("fleet", fleet.racks.length > 1 && fleet.racks.map((it) => tile(it, rack, fleetShare)));

  const [[tone, words], share] = [condition(rack), scale(rack.parts)];
  const memory = ofKind(rack, "memory").filter((part) => part.state !== "dead");
  const room = `${bytes(sum(memory, (part) => part.placed))} of ${bytes(sum(memory, (part) => part.capacity))} placed`;
  show("rack-name", `Rack ${rack.rack}`);
  show("rack-state", html("span", { class: tone }, words), ` · ${tasksOf(rack.parts)} · ${rateOf(rack.parts)} · ${room}`);
  show("parts", Object.entries(KINDS).filter(([kind]) => ofKind(rack, kind).length > 0).map(([kind, name]) =>
    [html("h3", {}, name), html("div", {}, ofKind(rack, kind).map((part) => partButton(part, picked, share)))]));

  const detail = state.detail?.rack === rack.rack && state.detail;
  const forecast = state.forecast?.cohorts && state.forecast;
  const [filter, width] = [element("filter").value, Math.max(700, element("graph").clientWidth)];
  show("graph", detail && graph({ detail, forecast: forecast || null, parts: rack.parts, picked, filter, width }));
  show("forecast", forecastPanel(picked, state.forecast));
  show("incidents", detail && (detail.incidents.length ? detail.incidents.map(incident) : html("p", { class: "quiet" }, "None so far.")));
}

// A redraw between the press and the release would swallow a click, so the pointer picks as it goes down.
function pick(event) {
  const part = event.target.closest("[data-part]")?.dataset.part;
  if (!part || (event.type === "click" ? event.detail > 0 : event.button > 0)) return;
  const { rack, picked } = place();
  location.hash = new URLSearchParams(part === picked ? { rack: rack.rack } : { rack: rack.rack, part }).toString();
}

addEventListener("pointerdown", pick);
addEventListener("click", pick);
addEventListener("resize", draw);
element("filter").addEventListener("input", draw);
addEventListener("hashchange", async () => {
  state.forecast = null;
  draw();
  await pollRack();
  draw();
});
poll();
