// The search: a prefix's state, its support against the threshold, and who said what.

import { get, repeat, sleep } from "./api.js";
import { $, bar, clock, count, credibilityCell, el, fill, percent, pill, plural, set, table, when, whyLink } from "./dom.js";
import { around, reasonsFor } from "./prefixes.js";

const ROWS = 200;
const PATIENCE_MS = 15_000;
const SEARCHING_PAUSE_MS = 500;
const LOOK_MS = 1_000;

/** A search keeps other nodes busy, so a forgotten tab must not keep one going. */
const SEARCH_MS = 120_000;
const STATES = { block: "blocked", local: "blocked here", early: "blocked early", limit: "rate-limited", watch: "on watch", allowed: "allowed", denied: "denied", none: "not blocked" };

/** Only the latest question may draw. */
let questions = 0;

/** What is shown: the prefix that was asked about, the states around it then, or that it failed. */
let shown = {};

export function startSearch() {
  $("search").onsubmit = (event) => {
    event.preventDefault();
    const text = $("subject").value.trim();
    if (text === subject()) ask();
    else location.hash = `why=${encodeURIComponent(text)}`;
  };
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      $("subject").select();
    }
  });
  addEventListener("hashchange", open);
  open();
  repeat(() => LOOK_MS, askAgainIfOutdated);
}

/** A search keeps other nodes busy, so it is repeated only if a state around the subject has changed. */
async function askAgainIfOutdated() {
  const then = shown;
  const isOutdated = then.mayRetry || (then.asked && (await statesAround(then.asked)) !== then.states);
  if (isOutdated && then === shown) ask();
}

async function statesAround(prefix) {
  const { reasons, stale } = await reasonsFor(around(prefix));
  return JSON.stringify([stale, document.body.dataset.partial, reasons.map((reason) => [reason.state, reason.stale])]);
}

const subject = () => new URLSearchParams(location.hash.slice(1)).get("why") ?? "";

function open() {
  shown = {};
  $("subject").value = subject();
  $("why").hidden = !subject();
  fill($("why"), heading(subject()), el("p.soft", "Asking…"));
  scrollTo(0, 0);
  ask();
}

async function ask() {
  const question = ++questions;
  const asked = subject();
  const giveUpMs = performance.now() + SEARCH_MS;
  const prefix = shown.asked;
  shown = {};
  // Taken before the answer, so that no change falls between the two.
  const states = prefix && (await statesAround(prefix).catch(() => undefined));
  while (asked && question === questions) {
    const why = await get(`v1/why/${encodeURIComponent(asked)}`, PATIENCE_MS).catch((error) => error);
    if (question !== questions) return;
    if (why instanceof Error) {
      shown = { asked: prefix, mayRetry: why.status !== 400 };
      return void fill($("why"), heading(asked), el("p.error", why.message));
    }
    // The node tells how it reads the subject only now, so a first answer is asked for once more.
    shown = { asked: why.asked, states };
    draw(why);
    if (why.search.done) return;
    if (performance.now() > giveUpMs) return void $("why").append(el("p.soft", "The search is slow. Ask again to go on."));
    await sleep(SEARCHING_PAUSE_MS);
  }
}

const statePill = (state) => pill(state, STATES[state]);

function heading(title, ...marks) {
  return el("h2", el("span.mono", title), marks, set(el("a.close", "Close"), { href: "#" }));
}

function draw(why) {
  const marks = [statePill(why.state), why.stale && pill("stale"), why.partial && pill("warn", "partial evidence"), el("small", `as of ${clock(Date.now())}`)];
  const scrolled = $("why").querySelector(".scroll")?.scrollTop ?? 0;
  fill(
    $("why"),
    heading(why.state === "allowed" || why.state === "denied" ? why.asked : why.prefix, ...marks),
    el("div.finding", el("p", why.summary), scale(why), facts(why), others(why.others)),
    el("div.evidence", verdicts(why.verdicts), el("p.soft", progress(why))),
  );
  $("why").querySelector(".scroll")?.scrollTo(0, scrolled);
}

/** Support beside the threshold, on a scale that leaves room beyond both. */
function scale({ support, clear, threshold, evidence }) {
  const full = Math.min(1, Math.max(2 * threshold, 1.1 * support, 1.1 * clear, 1.1 * evidence.support));
  const line = (name, share, tone) => {
    const mark = el("u");
    mark.style.left = `${(100 * threshold) / full}%`;
    const track = bar(share / full, tone);
    track.append(mark);
    return el("div", el("span", name), track, el("b", percent(share)));
  };
  const tone = (share) => (share >= threshold ? "bad" : "warn");
  return el(
    "div.scale",
    line("Support", support, tone(support)),
    evidence.support > support + 0.005 && line("Earlier", evidence.support, tone(evidence.support)),
    line("Clear", clear, "good"),
  );
}

function facts(why) {
  const fact = (name, value) => el("div", el("dt", name), el("dd", value));
  return el(
    "dl",
    fact("Threshold", percent(why.threshold)),
    fact("Sites", count(Math.max(why.sites, why.evidence.sites))),
    why.since && fact("Since", when(why.since)),
    why.until && fact("Until", when(why.until)),
  );
}

function others(prefixes) {
  const links = prefixes.map(({ prefix, state }) => whyLink(prefix, el("span.mono", prefix), statePill(state)));
  return links.length > 0 && el("p.others", "Also within", links);
}

function verdicts(all) {
  const row = (verdict) =>
    el(
      "tr",
      el("td.name", verdict.retired ? `${verdict.name} (key retired)` : verdict.name),
      el("td.name.soft", verdict.site),
      el(`td.${verdict.stance}`, verdict.stance === "attack" ? verdict.category ?? "attack" : "clear"),
      el("td.num", verdict.confidence.toFixed(2)),
      credibilityCell(verdict.credibility),
      el("td.num.soft", when(verdict.at)),
    );
  const headings = ["Reporter", "Site", "Says", "#Confidence", "Credibility", "#At"];
  return all.length > 0 && el("div.scroll", table(headings, all.slice(0, ROWS).map(row)));
}

function progress({ verdicts, search }) {
  const found = verdicts.length > ROWS ? `${ROWS} of ${count(verdicts.length)} verdicts` : plural(verdicts.length, "verdict");
  if (!search.done) return `${found} so far. Searched ${count(search.searched)} of ${plural(search.logs, "log")}…`;
  return search.unreachable ? `${found}. ${plural(search.unreachable, "log")} could not be reached.` : `${found}.`;
}
