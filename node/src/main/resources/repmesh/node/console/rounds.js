// The one place where the page polls the node, and so the one that knows how old the page is.
//
// A round asks for the status and for every panel that is due, and draws all the answers together or none.
// An answer is as old as its question. While any that can be seen is overdue, the whole page is marked.

import { get, Refusal, session, sleep } from "./api.js";
import { $ } from "./dom.js";

const PAUSE_MS = 1_000;
/** How late an answer may be before the page is marked. */
const GRACE_MS = 4_000;
const JUDGE_MS = 250;

const panels = [];
let status;
let statusAt;
/** When the first round began that has had no answer. */
let waitingSince;
let hasFailed = false;
let round = new AbortController();
let onCondition = () => {};

/** One of these clocks stops while the machine sleeps, and the other can be set back. */
const now = () => ({ wallMs: Date.now(), steadyMs: performance.now() });
const ageMs = (then) => Math.max(Date.now() - then.wallMs, performance.now() - then.steadyMs);

/**
 * Keeps a panel up to date.
 *
 * @param view the id of the element that must be visible for it to be read
 * @param path what it asks for now, if anything. An answer to any other path is dropped at once
 * @param everyMs for an answer that is too costly for every round
 * @param complete may add to the answer, with further requests. It must not draw or keep anything
 * @param show takes the answer and the status of its round
 * @param clear takes the words to show while there is no answer, and must forget the last one
 */
export function follow({ view, path, everyMs = () => 0, complete = (answer) => answer, show, clear }) {
  panels.push({ view, path, everyMs, complete, show, clear });
}

/** For when the user has changed what is asked or seen. */
export function refresh() {
  dropUnwanted();
  judge();
  round.abort();
}

/** Goes on in a hidden tab too, with the status alone, so that its title can carry a warning. */
export async function startRounds(listener) {
  onCondition = listener;
  document.addEventListener("visibilitychange", refresh);
  setInterval(judge, JUDGE_MS);
  for (;;) {
    const { signal } = (round = new AbortController());
    const aborted = new Promise((wake) => (signal.onabort = wake));
    await read(signal).catch((error) => signal.aborted || fail(error));
    judge();
    await Promise.race([sleep(PAUSE_MS), aborted]);
    round.abort();
  }
}

const isSeen = (panel) => !document.hidden && !$(panel.view).hidden && Boolean(panel.asked);

/** What a node said before an outage, or in another state, tells nothing of it now. */
const isVoid = ({ shown }) => shown.state !== status.state;
const isDue = (panel) => !panel.shown || isVoid(panel) || ageMs(panel.shown.at) >= panel.everyMs();
const isOld = (panel) => isVoid(panel) || ageMs(panel.shown.at) > Math.max(PAUSE_MS, panel.everyMs()) + GRACE_MS;

function dropUnwanted() {
  for (const panel of panels.filter(({ path, asked }) => path() !== asked)) {
    panel.asked = panel.path();
    drop(panel, "Asking…");
  }
}

function drop(panel, words, isError = false) {
  panel.shown = undefined;
  panel.clear(words, isError);
}

async function read(signal) {
  dropUnwanted();
  const at = now();
  waitingSince ??= at;
  const requests = new Map();
  const ask = (path) => requests.get(path) ?? requests.set(path, get(path, signal)).get(path);
  const due = panels.filter((panel) => isSeen(panel) && isDue(panel));
  const answerFor = (panel) => ask(panel.asked).then((answer) => panel.complete(answer, (path) => get(path, signal))).catch(keepRefusal);
  const [latest, ...answers] = await Promise.all([ask("v1/status"), ...due.map(answerFor)]);
  if (signal.aborted) return;

  [status, statusAt, waitingSince, hasFailed] = [latest, at, undefined, false];
  due.forEach((panel, i) => {
    const answer = answers[i];
    if (answer instanceof Refusal) return drop(panel, answer.message, true);
    panel.show(answer, status);
    panel.shown = { at, state: answer.stale && status.state === "fresh" ? "stale" : status.state };
  });
}

/** A refusal is its panel's answer. With no answer at all, the round has failed. */
function keepRefusal(error) {
  if (error.status > 0) return error;
  throw error;
}

function fail(error) {
  if (!(error instanceof Refusal)) return reportError(error);
  if (error.status === 401) return session.close(`The node refused the token. ${error.message}`);
  hasFailed = true;
  for (const panel of panels) {
    if (panel.shown) panel.shown.state = "unreachable";
    else panel.clear(error.message, true);
  }
}

function judge() {
  const seen = panels.filter((panel) => isSeen(panel) && panel.shown);
  const isSilent = hasFailed || (waitingSince && ageMs(waitingSince) > PAUSE_MS + GRACE_MS);
  const old = seen.filter(isOld);
  const times = [statusAt, ...old.map((panel) => panel.shown.at)].filter(Boolean);
  onCondition({
    name: status?.name,
    state: isSilent ? "unreachable" : status?.state,
    isOld: isSilent || old.length > 0,
    fromMs: times.length ? Math.min(...times.map((time) => time.wallMs)) : undefined,
  });
}
