// Draws each host's pool of local memory, and the programs that stall or borrow most, with their last minutes.

import { bytes, count, duration, html, key, percent, quiet, svg } from "./text.js";

const LIMITS = { own: "its own maximum", pool: "the pool", quota: "its tenant's quota", capacity: "its processor blade", turn: "its turn" };
const CHART = { width: 120, height: 22 };

function host([name, { size_bytes: size, is_sized: isSized, floors_bytes: floors, held_bytes: held, owed_bytes: owed }]) {
  const lent = Math.max(0, held - floors);
  const part = (kind, value) => html("i", { class: kind, style: { "--share": value / Math.max(1, size, held) } });
  const figures = [
    `${bytes(floors)} of floors`, `${bytes(lent)} lent`, owed > 0 && `${bytes(owed)} owed`,
    `${bytes(Math.max(0, size - held))} free of ${bytes(size)}${isSized ? "" : " that it can spare"}`,
  ];
  return html("div", { id: `pool-${name}`, class: "pool" },
    html("b", {}, name), html("small", {}, figures.filter(Boolean).join(" · ")),
    html("div", {}, part("floors", Math.min(floors, held)), part("lent", lent)));
}

/** A chart whose right edge is the present, and whose top is `top`. */
function chart(kind, values, top, samples) {
  const x = (index) => ((CHART.width * (samples - values.length + index)) / (samples - 1)).toFixed(1);
  const y = (value) => ((CHART.height - 1) * (1 - value / top)).toFixed(1);
  const points = [`${x(0)},${CHART.height}`, ...values.map((value, index) => `${x(index)},${y(value)}`), `${CHART.width},${CHART.height}`];
  return svg("svg", { class: ["chart", kind], viewBox: `0 0 ${CHART.width} ${CHART.height}`, preserveAspectRatio: "none", "aria-hidden": true },
    svg("polygon", { points: points.join(" ") }));
}

export function poolPanel({ hosts, total, rows, history_samples: samples, history_period_seconds: period }, racks) {
  const span = duration((samples - 1) * period * 1000);
  const mostLent = Math.max(1, ...rows.flatMap((it) => it.history.loan_bytes));
  const row = (task) =>
    html("tr", { id: `loan-${key(task.tenant, task.name)}`, "data-borrower": task.name },
      html("td", { class: "wide" }, html("b", {}, task.name), html("small", {}, task.tenant)),
      html("td", { "data-label": "Floor" }, bytes(task.floor_bytes)),
      html("td", { "data-label": "Loan" }, task.limited_by ? bytes(task.loan_bytes) : "fixed cap",
        LIMITS[task.limited_by] && html("small", {}, `limited by ${LIMITS[task.limited_by]}`)),
      html("td", { "data-label": `Loan, last ${span}` }, chart("lent", task.history.loan_bytes, mostLent, samples)),
      html("td", { "data-label": "Stalled" }, percent(task.stall_share)),
      html("td", { "data-label": `Stalled, last ${span}` }, chart("stalled", task.history.stall_share, 1, samples)));
  const header = ["Program", "Floor", "Loan", `Loan, last ${span}`, "Stalled", `Stalled, last ${span}`];
  return [
    html("div", { class: "pools" }, Object.entries(hosts).map(host)),
    racks > 1 && quiet("Each host's totals count every rack. The programs are this rack's."),
    rows.length > 0 && html("table", {}, html("thead", {}, html("tr", {}, header.map((name) => html("th", {}, name)))), html("tbody", {}, rows.map(row))),
    total > rows.length && quiet(`These stall or borrow most of ${count(total, "program")}. The search below narrows them.`),
  ];
}
