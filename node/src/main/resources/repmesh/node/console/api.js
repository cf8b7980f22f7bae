// The node's API. The token lives in this tab alone.

const PATIENCE_MS = 5_000;

export class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const session = {
  get token() {
    return sessionStorage.getItem("token");
  },
  open(token) {
    sessionStorage.setItem("token", token);
  },
  close() {
    sessionStorage.removeItem("token");
    location.reload();
  },
};

export async function get(path, patienceMs = PATIENCE_MS, token = session.token) {
  // A browser sends no such header, and its error would look like an outage.
  if (/[^ -~]/.test(token)) throw new Refusal(401, "The token is wrong. It has a character that no token has.");
  const response = await request(path, AbortSignal.timeout(patienceMs), token);
  return response.json().catch(() => {
    throw unreachable();
  });
}

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** Runs a task again and again while the page can be seen, and never two of it at once. */
export async function repeat(pauseMs, task) {
  for (;;) {
    while (document.hidden) {
      await new Promise((wake) => document.addEventListener("visibilitychange", wake, { once: true }));
    }
    await task().catch(ignoreOutage);
    await sleep(pauseMs());
  }
}

/** The banner tells of a node that refuses or is out of reach. Anything else is a bug. */
export function ignoreOutage(error) {
  if (!(error instanceof Refusal || error instanceof DOMException)) reportError(error);
}

const unreachable = () => new Refusal(0, "The node does not answer.");

async function request(path, signal, token) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal, cache: "no-store" }).catch(() => {
    throw unreachable();
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: `The answer was ${response.status}.` }));
    throw new Refusal(response.status, problem.detail);
  }
  return response;
}
