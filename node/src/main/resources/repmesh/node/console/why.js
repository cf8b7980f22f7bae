// The search: a prefix's state, its support against the threshold, and who said what.

import { get, sleep } from "./api.js";
import { listPauseMs } from "./blocks.js";
import { $, bar, clock, count, credibilityCell, el, localTimes, notice, percent, pill, plural, refill, set, table, when, whyLink } from "./dom.js";
import { follow, refresh } from "./rounds.js";

const ROWS = 200;
const INSIDE_ROWS = 5;
const SEARCHING_PAUSE_MS = 500;

/** A search keeps other nodes busy, so a forgotten tab must not keep one going. */
const SEARCH_MS = 120_000;
/** For the same reason, new numbers alone start one only so often. */
const PAUSE_MS_PER_SEAT = 20;
const STATES = { block: "blocked", local: "blocked here", early: "blocked early", paused: "paused", limit: "rate-limited", watch: "on watch", allowed: "allowed", denied: "denied", none: "not blocked" };

/** What the node's memory held about the subject in the last round. */
let present;

/** The explanation, and what was present when its search began. It is marked once the two differ. */
let found;
let search;
let inside;

export function startSearch() {
  $("search").onsubmit = (event) => {
    event.preventDefault();
    const text = $("subject").value.trim();
    if (text !== subject()) return void (location.hash = `why=${encodeURIComponent(text)}`);
    forget("Asking…");
    refresh();
  };
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      $("subject").select();
    }
  });
  addEventListener("hashchange", open);
  open();
  follow({
    view: "overview",
    path: () => subject() && `v1/reasons?${new URLSearchParams({ around: subject() })}`,
    show: compare,
    clear: forget,
  });
  const takeInside = (list) => {
    inside = list;
    if (found) draw();
  };
  follow({ view: "overview", path: insidePath, everyMs: listPauseMs, show: takeInside, clear: () => takeInside() });
}

const subject = () => new URLSearchParams(location.hash.slice(1)).get("why") ?? "";

function open() {
  $("subject").value = subject();
  $("why").hidden = !subject();
  scrollTo(0, 0);
}

function forget(words, isError) {
  search?.abort();
  search = found = inside = undefined;
  $("why").classList.remove("is-old");
  refill($("why"), heading(subject()), notice(words, isError));
}

function compare({ reasons, stale }, status) {
  const states = reasons.map((it) => [it.state, it.stale, Boolean(it.overridden_until)]);
  const numbers = reasons.map((it) => [it.reason, it.until, it.overridden_until, percent(it.support), percent(it.clear), it.sites]);
  present = { states: JSON.stringify([stale, status.partial, states]), numbers: JSON.stringify(numbers), at: status.mesh_time, reasons };
  if (!search && needsSearch()) explain();
  if (found) draw();
}

const isOutdated = () => found.basis.states !== present.states || found.basis.numbers !== present.numbers;

function needsSearch() {
  if (found?.basis.states !== present.states) return true;
  return isOutdated() && performance.now() - found.atMs >= PAUSE_MS_PER_SEAT * found.why.seats;
}

/** A state that came and went between two rounds shows only in the explanation. */
function contradicts({ state }, { reasons }) {
  const overriding = (it) => (it === "allowed" || it === "denied" ? it : undefined);
  return reasons.length > 0 && (!reasons.some((it) => it.state === state) || overriding(reasons[0].state) !== overriding(state));
}

async function explain() {
  const { signal } = (search = new AbortController());
  const basis = present;
  const giveUpMs = performance.now() + SEARCH_MS;
  for (;;) {
    const why = await get(`v1/why/${encodeURIComponent(subject())}`, signal).catch((error) => error);
    if (signal.aborted) return;
    if (why instanceof Error) return forget(why.message, true);
    // The node goes on with a search that is open, which may have begun before the last change.
    const isEarlier = Date.parse(why.at) < Date.parse(basis.at);
    found = { why, basis: isEarlier || contradicts(why, basis) ? {} : basis, atMs: performance.now(), isGivenUp: performance.now() > giveUpMs };
    draw();
    if (why.search.done || found.isGivenUp) return void (search = undefined);
    await sleep(SEARCHING_PAUSE_MS);
  }
}

/** Each prefix is decided by itself, so one that is not blocked may hold some that are. */
function insidePath() {
  const { asked, state } = found?.why ?? {};
  const mayHoldBlocks = ["none", "watch", "limit", "paused"].includes(state) && !asked.endsWith(asked.includes(":") ? "/128" : "/32");
  return mayHoldBlocks && `v1/blocks/newest?${new URLSearchParams({ limit: INSIDE_ROWS, local: true, within: asked })}`;
}

const statePill = (state) => pill(state, STATES[state]);

function heading(title, ...marks) {
  return el("h2", el("span.mono", title), marks, set(el("a.close", "Close"), { href: "#" }));
}

function draw() {
  const { why } = found;
  const marks = [
    statePill(why.state),
    why.stale && pill("stale"),
    why.partial && pill("warn", "partial evidence"),
    el("small", `as of ${clock(why.at)}`),
    isOutdated() && pill("old", "has changed since"),
  ];
  $("why").classList.toggle("is-old", found.basis.states !== present.states);
  const scrolled = $("why").querySelector(".scroll")?.scrollTop ?? 0;
  refill(
    $("why"),
    heading(why.state === "allowed" || why.state === "denied" ? why.asked : why.prefix, ...marks),
    el("div.finding", el("p", localTimes(why.summary)), blocksInside(), scale(why), facts(why), others(why.others)),
    el("div.evidence", verdicts(why.verdicts), el("p.soft", progress(why), found.isGivenUp && !why.search.done && " The search is slow. Ask again to go on.")),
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
  // The times are those of the quorum's block, which another state may override.
  const isOverridden = ["allowed", "denied", "paused"].includes(why.state);
  return el(
    "dl",
    fact("Threshold", percent(why.threshold)),
    fact("Sites", count(Math.max(why.sites, why.evidence.sites))),
    why.since && fact(isOverridden ? "Quorum since" : "Since", when(why.since)),
    why.until && fact(isOverridden ? "Quorum held until" : "Until", when(why.until)),
  );
}

const links = (prefixes) => prefixes.map(({ prefix, state }) => whyLink(prefix, el("span.mono", prefix), statePill(state)));

const others = (prefixes) => prefixes.length > 0 && el("p.others", "Also within", links(prefixes));

function blocksInside() {
  const total = insidePath() && inside ? inside.distinct_total - (inside.limited_total ?? 0) - (inside.paused_total ?? 0) : 0;
  if (total <= 0) return null;
  const listed = Object.entries({ denied: inside.denied, block: inside.blocks, local: inside.local, early: inside.early });
  const rows = listed.flatMap(([state, some = []]) => some.map(({ prefix, certified }) => ({ prefix, state: certified === false ? "local" : state })));
  const distinct = [...Map.groupBy(rows, (row) => row.prefix).values()].map(([first]) => first);
  return el("p.others.inside", `It holds ${plural(total, "block")}:`, links(distinct.slice(0, INSIDE_ROWS)), total > INSIDE_ROWS && "…");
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
