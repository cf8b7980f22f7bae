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
  return (await request(path, AbortSignal.timeout(patienceMs), token)).json();
}

/** Resolves once the stream is open, to an iterator over batches of events. */
export async function follow(path, signal) {
  // EventSource cannot send a token.
  return batches((await request(path, signal, session.token)).body);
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

async function* batches(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (;;) {
    const { value, done } = await reader.read().catch(() => ({ done: true }));
    if (done) return;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    yield lines.filter((line) => line.startsWith("data:")).map((line) => JSON.parse(line.slice(5)));
  }
}
