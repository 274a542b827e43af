// Polls one API path of the controller replica, and tracks whether the last answer may be out of date.

const POLL_MS = 1000;
/**
 * The replica answers within a second even if other parts are silent, so a later answer means that the replica itself
 * has a problem.
 */
const LATE_MS = 1000;
const TIME_LIMIT_MS = 8000;
const SILENT = "this controller replica does not answer, and whether it or the network is at fault is not known; " +
  "`fatewire page` prints the address of one that does";

export async function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${encodeURI(token)}` } : {};
  let response, text;
  try {
    response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(TIME_LIMIT_MS) });
    text = await response.text();
  } catch {
    throw new Error(SILENT);
  }
  if (!response.ok) throw Object.assign(new Error(text.trim()), { isRefused: response.status === 401 });
  return JSON.parse(text);
}

export class Feed {
  /** The last answer. `path` is the API path that it came from. */
  value = null;
  path = null;
  /** Why the last answer may be out of date, or null if it is current. */
  trouble = null;
  #asked = null;
  #timer;

  /**
   * `wanted` returns the API path to poll, or nothing. `changed` is called with each new answer and the one before it.
   */
  constructor(wanted, changed) {
    Object.assign(this, { wanted, changed });
    document.addEventListener("visibilitychange", () => this.#poll());
  }

  /** Polls at once if `wanted` now returns a different path. */
  follow() {
    if (this.wanted() !== this.#asked?.path) this.#poll();
  }

  #doubt(trouble) {
    this.trouble = trouble;
    this.changed();
  }

  async #poll() {
    clearTimeout(this.#timer);
    const asked = (this.#asked = { path: this.wanted() });
    if (!asked.path) return;
    if (document.hidden) return this.#doubt("the page is not refreshed while it is hidden");
    this.#timer = setTimeout(() => this.#doubt(SILENT), LATE_MS);
    const answer = await get(asked.path).catch((error) => error);
    if (asked !== this.#asked) return;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#poll(), POLL_MS);
    if (answer instanceof Error) {
      if (answer.isRefused) this.value = null;
      return this.#doubt(answer.message);
    }
    const before = this.value;
    Object.assign(this, { value: answer, path: asked.path, trouble: null });
    this.changed(answer, before);
  }
}
