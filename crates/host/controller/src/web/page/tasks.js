// Draws the list of tasks, with where each runs, how many copies its memory has, and how much it stalls.

import { bytes, count, duration, html, key, number, percent, quiet } from "./text.js";

const REASONS = {
  paged_bytes: "pages that may be evicted",
  small_process_bytes: "processes too small to page",
  compressed_bytes: "compressed copies of evicted pages",
  overhead_bytes: "the pager, page tables and stacks",
  locked_bytes: "locked, or pinned for I/O",
  unpaged_process_bytes: "processes that cannot be paged",
  shared_bytes: "shared memory that cannot be paged",
};

function stateCell(task) {
  const badge = (tone, words) => html("b", { class: ["badge", tone] }, words);
  if (task.state !== "running") {
    return [badge(task.cause ? "bad" : "quiet", task.state), html("small", {}, task.cause ?? `status ${task.exit_status}`)];
  }
  const badges = [
    task.held ? badge("warn", "held") : task.waiting && badge("warn", "waiting"),
    task.no_copy.length > 0 && badge("bad", "no copy"),
    task.one_copy.length > 0 && badge("warn", "one copy"),
    task.is_stalled && badge("warn", "running, stalled"),
  ].filter(Boolean);
  const notes = [
    task.waiting,
    task.no_copy.length > 0 && `no copy of ${task.no_copy.join(", ")} answers`,
    task.one_copy.length > 0 && `one copy of ${task.one_copy.join(", ")}`,
    task.private?.cause,
  ].filter(Boolean);
  return [badges.length > 0 ? badges : "running", notes.length > 0 && html("small", {}, notes.join("; "))];
}

function paging(task, id) {
  if (task.state !== "running" || task.kind !== "run") return html("td", { colspan: 3, class: "unpaged" });
  if (task.pid === null) return html("td", { colspan: 3, class: "quiet" }, `${task.processor} has not told its figures`);
  const cap = task.limited_by
    ? `${task.stall_budget ? "auto, " : ""}floor ${bytes(task.local_floor_bytes)} + loan ${bytes(task.loan_bytes)}`
    : `cap ${bytes(task.local_limit_bytes)}`;
  const reasons = Object.entries(task.local).filter(([, size]) => size > 0);
  return [
    html("td", { "data-label": "Stalled" }, percent(task.stall_share),
      html("small", {}, `${duration(task.stall_seconds * 1000)} in all${task.stall_budget ? `, budget ${percent(task.stall_budget)}` : ""}`)),
    html("td", { "data-label": "Faults" }, number(task.faults), html("small", {}, `${number(task.remote_faults)} remote`)),
    html("td", { "data-label": "Memory", class: "wide" },
      html("details", { id: `local-${id}` },
        html("summary", {}, `${bytes(task.local_bytes)} local`),
        reasons.map(([reason, size]) => html("small", {}, `${bytes(size)}: ${REASONS[reason] ?? reason}`))),
      html("small", {}, `${cap} · ${bytes(task.remote_bytes)} remote`)),
  ];
}

function row(task) {
  const id = key(task.tenant, task.name);
  return html("tr", { id: `task-${id}`, "data-task": task.name },
    html("td", { class: "wide" }, html("b", {}, task.name), html("small", {}, `${task.tenant} · class ${task.class}`)),
    html("td", { "data-label": "Processor" }, task.processor),
    html("td", { "data-label": "State" }, stateCell(task)),
    paging(task, id));
}

export function taskList({ total, page, per_page: size, rows }, filter) {
  if (total === 0) return quiet(filter ? "No task matches." : "No task has run here lately.");
  const turn = (words, to) => html("button", { id: `page-${words}`, "data-page": to, disabled: to < 0 || to * size >= total ? "" : null }, words);
  return [
    html("table", {},
      html("thead", {}, html("tr", {}, ["Task", "Processor", "State", "Stalled", "Faults", "Memory"].map((name) => html("th", {}, name)))),
      html("tbody", {}, rows.map(row))),
    total > size && html("nav", { "aria-label": "Pages of tasks" },
      turn("Previous", page - 1), `${number(page * size + 1)} to ${number(page * size + rows.length)} of ${count(total, "task")}`, turn("Next", page + 1)),
  ];
}
