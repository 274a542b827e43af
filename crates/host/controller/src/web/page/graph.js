// Draws the graph that connects cohorts of tasks to the regions that they map, and those regions to their blades.

import { byName, bytes, count, html, key, number, sum, svg } from "./text.js";

const ROWS_MAX = 12;
const ROW = 44;
const BOX = 36;
const BLADE_ROW = 22;
const TOP = 22;
const LETTER = 7.4;
const FATES = [["broken", "doomed", "breaks"], ["unavailable", "doomed", "becomes unavailable"], ["hurt", "hurt", "loses a copy"]];

/**
 * Splits `rows` into those to show and the rest. Rows that would be affected by the forecast come first, then the
 * largest.
 */
function choose(rows) {
  const ranked = rows.toSorted((one, other) => Boolean(other.fate) - Boolean(one.fate) || other.weight - one.weight);
  const kept = new Set(ranked.slice(0, ROWS_MAX));
  return [rows.filter((row) => kept.has(row)), ranked.slice(ROWS_MAX)];
}

function taskRows(detail, forecast) {
  const doomed = Map.groupBy(forecast?.tasks ?? [], (it) => key(it.tenant, it.pattern));
  return detail.cohorts.map((cohort) => {
    const names = new Set(doomed.get(key(cohort.tenant, cohort.pattern))?.flatMap((it) => it.names));
    // If the cohort lists all its names, a filter may have left out other tasks with its pattern, so count only its
    // own.
    const dying = cohort.names.length === cohort.count ? cohort.names.filter((name) => names.has(name)).length : names.size;
    const size = dying ? `${number(dying)} of ${number(cohort.count)} die` : count(cohort.count, "task");
    return {
      cohort,
      title: cohort.count === 1 ? cohort.names[0] : cohort.pattern,
      note: `${size} · ${cohort.tenant} · class ${cohort.classes.join(", ")}`,
      fate: dying && "doomed",
      weight: cohort.count,
    };
  });
}

/** The graph's rows for the named regions, and one row for the private memory of each cohort that is shown. */
function regionRows(detail, forecast, tasks, wanted, picked) {
  const among = (list, region) => list?.some((it) => it.tenant === region.tenant && it.names.includes(region.name));
  const named = detail.regions.map((region) => {
    const users = tasks.filter(({ cohort }) => cohort.tenant === region.tenant && Object.hasOwn(cohort.edges, region.name));
    const [, fate, words] = FATES.find(([list]) => among(forecast?.[list], region)) ?? [];
    const state = [region.state !== "healthy" && region.state, words];
    return {
      title: region.name,
      note: [...state, bytes(region.bytes), region.volume && "volume", `class ${region.class}`].filter(Boolean).join(" · "),
      hint: region.cause,
      state: region.state,
      fate,
      weight: sum(users, (row) => row.weight),
      blades: region.blades,
      users: users.map((row) => {
        const { wrote, read } = row.cohort.edges[region.name];
        return { row, kind: (wrote && "wrote") || (read && "read") || "mapped" };
      }),
      wanted: users.length > 0 || wanted(region.tenant, region.name),
    };
  });
  const exposed = new Set(forecast?.private.map((it) => key(it.tenant, it.pattern)));
  const loses = ({ cohort }) => exposed.has(key(cohort.tenant, cohort.pattern)) && Object.hasOwn(cohort.private, picked);
  const own = tasks.filter((row) => Object.keys(row.cohort.private).length > 0).map((row) => ({
    title: "private memory",
    note: [row.cohort.trouble?.[0], loses(row) && "loses a copy", `of ${row.title}`].filter(Boolean).join(" · "),
    hint: row.cohort.trouble?.[1],
    state: row.cohort.trouble?.[0] ?? "private",
    fate: loses(row) && "hurt",
    weight: row.weight,
    blades: Object.keys(row.cohort.private),
    users: [{ row, kind: "wrote" }],
  }));
  // Sort each region to the average height of the tasks that use it, which keeps most lines from crossing.
  const level = ({ users }) => (users.length ? sum(users, ({ row }) => tasks.indexOf(row)) / users.length : tasks.length);
  return [...named.filter((row) => row.wanted), ...own].sort((one, other) => level(one) - level(other));
}

function curve(from, to, classes) {
  const [start, middle] = [from.x + from.width, (from.x + from.width + to.x) / 2];
  return svg("path", { class: classes, d: `M${start} ${from.y}C${middle} ${from.y} ${middle} ${to.y} ${to.x} ${to.y}` });
}

function box(row) {
  const clip = (text, letter) => {
    const [letters, room] = [[...text], Math.floor((row.width - 16) / letter)];
    return letters.length > room ? `${letters.slice(0, room - 1).join("")}…` : text;
  };
  return svg("g", { class: ["node", row.state, row.fate], transform: `translate(${row.x} ${row.y - BOX / 2})` },
    svg("title", {}, [row.title, row.note, row.hint].filter(Boolean).join("\n")),
    svg("rect", { width: row.width, height: BOX, rx: 6 }),
    svg("text", { x: 9, y: 15, class: "title" }, clip(row.title, LETTER)),
    svg("text", { x: 9, y: 29, class: "note" }, clip(row.note, LETTER * 0.78)));
}

function blade(row, picked) {
  const classes = ["node", "blade", row.state, row.name === picked && "picked"];
  return svg("g", { id: `blade-${row.name}`, class: classes, "data-part": row.name, transform: `translate(${row.x} ${row.y - 9})` },
    svg("rect", { width: row.width, height: 18, rx: 4 }),
    svg("text", { x: 8, y: 13 }, row.name));
}

export function graph({ detail, forecast, parts, picked, filter, width }) {
  const wanted = (...names) => names.some((name) => name.toLowerCase().includes(filter.toLowerCase()));
  const [tasks, moreTasks] = choose(taskRows(detail, forecast));
  const [regions, moreRegions] = choose(regionRows(detail, forecast, tasks, wanted, picked));
  if (tasks.length + regions.length === 0) {
    const idle = ["Nothing runs here yet. Try ", html("code", {}, "fatewire run --local 64MiB -- COMMAND"), "."];
    return html("p", { class: "quiet" }, filter ? "No name matches." : idle);
  }
  const used = new Set(regions.flatMap((row) => row.blades));
  const blades = parts.filter((part) => used.has(part.name)).map((part) => ({ ...part })).sort(byName);

  const height = Math.max(tasks.length * ROW, regions.length * ROW, blades.length * BLADE_ROW);
  const columns = [[tasks, "Tasks", 0, 0.33], [regions, "Regions and volumes", 0.45, 0.29], [blades, "Blades", 0.87, 0.13]];
  for (const [rows, , x, share] of columns) {
    const place = (index) => ({ x: x * width + 1, width: share * width - 3, y: TOP + ((index + 0.5) * height) / rows.length });
    rows.forEach((row, index) => Object.assign(row, place(index)));
  }
  const lines = regions.flatMap((region) => [
    region.users.map(({ row, kind }) => curve(row, region, [kind, kind !== "mapped" && row.fate && region.fate && "doomed"])),
    blades.filter((it) => region.blades.includes(it.name)).map((it) => curve(region, it, ["copy", it.name === picked && "doomed"])),
  ]);
  const hidden = [
    moreTasks.length > 0 && count(sum(moreTasks, (row) => row.weight), "more task"),
    moreRegions.length > 0 && count(moreRegions.length, "more region"),
  ].filter(Boolean);
  return [
    svg("svg", { width, viewBox: `0 0 ${width} ${TOP + height}`, role: "img", "aria-label": "Tasks, their regions and their blades" },
      columns.map(([, name, x]) => svg("text", { x: x * width + 1, y: 12, class: "note" }, name)),
      lines, tasks.map(box), regions.map(box), blades.map((row) => blade(row, picked))),
    hidden.length > 0 && html("p", { class: "quiet" }, `Not shown: ${hidden.join(" and ")}. Filter by name to see them.`),
    !detail.touches_known && html("p", { class: "quiet" }, "No switch answers, so touches are unknown."),
  ];
}
