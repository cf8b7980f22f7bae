// The node's API. The token lives in this tab alone.

const PATIENCE_MS = 30_000;

/** Its status is 0 if the node gave no answer at all. */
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
  close(reason = "") {
    sessionStorage.removeItem("token");
    sessionStorage.setItem("reason", reason);
    location.reload();
  },
  /** Why the last session ended. It is told once. */
  takeReason() {
    const reason = sessionStorage.getItem("reason");
    sessionStorage.removeItem("reason");
    return reason;
  },
};

/** Throws nothing but a Refusal. */
export async function get(path, cancelled, token = session.token) {
  // A browser sends no such header, and its error would look like an outage.
  if (/[^ -~]/.test(token)) throw new Refusal(401, "The token is wrong. It has a character that no token has.");
  const headers = { Authorization: `Bearer ${token}` };
  const signal = AbortSignal.any([AbortSignal.timeout(PATIENCE_MS), cancelled].filter(Boolean));
  const response = await fetch(path, { headers, signal, cache: "no-store" }).catch(unreachable);
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: `The answer was ${response.status}.` }));
    throw new Refusal(response.status, problem.detail);
  }
  return response.json().catch(unreachable);
}

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

function unreachable() {
  throw new Refusal(0, "The node does not answer.");
}
