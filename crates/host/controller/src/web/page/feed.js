// Polls one address of the controller replica, and knows when its last answer can no longer be trusted.

const POLL_MS = 1000;
/** The replica answers within a second whatever else is silent, so a later answer says that it is in trouble itself. */
const LATE_MS = 1000;
const TIME_LIMIT_MS = 8000;
const SILENT = "this controller replica does not answer, and whether it or the network is at fault is not known; " +
  "`fatewire page` prints the address of one that does";

export async function get(path) {
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}` };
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
  /** The last answer, and the address that gave it. */
  value = null;
  path = null;
  /** Why that answer may be out of date, if it may be. */
  trouble = null;
  #asked = null;
  #timer;

  /** `wanted` gives the address to poll, or nothing. `changed` is called with any new answer and the one before it. */
  constructor(wanted, changed) {
    Object.assign(this, { wanted, changed });
    document.addEventListener("visibilitychange", () => this.#poll());
  }

  /** Asks at once if the wanted address has changed. */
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
