// The newest blocks, of every kind, and limits. The page never holds more than a screenful or two, however many the node has.

import { get, ignoreOutage, repeat } from "./api.js";
import { $, count, el, pill, refill, when, whyLink } from "./dom.js";
import { around, reasonsFor } from "./prefixes.js";

const MARKS = { local: "only here", early: "early", limit: "limited", denied: "denied" };

const ROWS = 100;
const DRAW_MS = 250;

/** A row that slid from under a moving pointer could not be clicked. */
const STILL_MS = 2_000;

const LIST_PATIENCE_MS = 30_000;

/**
 * The list is read again and again. Events do not tell of a block's pieces, and a stream would hold
 * one of the six connections that all of a browser's tabs share.
 */
const LEAST_PAUSE_MS = 500;

/** The node walks all its blocks for each list, so a long one is read less often. */
const PAUSE_PER_READ = 10;
const LONGEST_PAUSE_MS = 30_000;

/** Oldest first. */
let rows = [];
let tally = "";
let within = "";
let notice = "";
let drawing = false;
let stillUntilMs = 0;
let pauseMs = LEAST_PAUSE_MS;
let lastTookMs = 0;

/** Only the latest read may draw. */
let reads = 0;

export function followBlocks() {
  $("narrow").onsubmit = (event) => event.preventDefault();
  $("within").onchange = $("within").onsearch = narrow;
  $("block-list").onpointermove = () => (stillUntilMs = performance.now() + STILL_MS);
  repeat(() => pauseMs, refresh);
}

function narrow() {
  const text = $("within").value.trim();
  const network = !text || text.includes("/") ? text : `${text}/${text.includes(":") ? 128 : 32}`;
  if (network !== within) {
    within = network;
    rows = [];
    refresh();
  }
}

async function refresh() {
  const read = ++reads;
  const startMs = performance.now();
  pauseMs = LEAST_PAUSE_MS;
  try {
    const query = new URLSearchParams({ limit: ROWS, local: true, ...(within && { within }) });
    const list = await get(`v1/blocks/newest?${query}`, LIST_PATIENCE_MS);
    const tookMs = performance.now() - startMs;
    const total = list.total + list.local_total + (list.early_total ?? 0) + (list.limited_total ?? 0) + (list.denied_total ?? 0);
    const listed = Object.entries({ block: list.blocks, local: list.local, early: list.early ?? [], limit: list.limited ?? [], denied: list.denied ?? [] });
    const live = listed.flatMap(([state, some]) => some.map(({ prefix, since, stale, certified }) => ({ prefix, since, state: certified === false ? "local" : state, stale }))).reverse();
    const all = [...(await ended(live, ROWS - total)), ...live];
    if (read !== reads) return;
    all.sort((a, b) => Date.parse(a.since) - Date.parse(b.since));
    rows = all.slice(-ROWS);
    notice = within ? `Nothing in ${within} is blocked.` : "Nothing is blocked.";
    tally = `${total > ROWS ? `newest ${ROWS} of ` : ""}${count(total)}${within && ` in ${within}`}`;
    // One slow read may have been an outage.
    pauseMs = Math.min(LONGEST_PAUSE_MS, LEAST_PAUSE_MS + PAUSE_PER_READ * Math.min(tookMs, lastTookMs));
    lastTookMs = tookMs;
    drawSoon();
  } catch (error) {
    if (read === reads) fail(error);
    ignoreOutage(error);
  }
}

/** The rows that have left the list stay struck out, as far as the live ones leave room. */
async function ended(live, room) {
  const listed = new Set(live.map((row) => around(row.prefix)[0]));
  const gone = room > 0 ? rows.filter((row) => !listed.has(around(row.prefix)[0])).slice(-room) : [];
  const { reasons } = await reasonsFor(gone.filter((row) => !row.endedAs).map((row) => row.prefix));
  const states = new Map(reasons.map(({ prefix, state }) => [prefix, state]));
  // A row that is now listed in pieces has not ended, whatever its state, and nor has a piece that is whole again.
  const before = new Set(rows.filter((row) => !row.endedAs).map((row) => row.prefix));
  const cutUp = new Set(live.filter((row) => !before.has(row.prefix)).flatMap((row) => around(row.prefix)));
  const goesOn = ({ prefix, state }) => states.get(prefix) === state || cutUp.has(around(prefix)[0]) || around(prefix).some((wider) => listed.has(wider));
  return gone
    .filter((row) => row.endedAs || !goesOn(row))
    .map((row) => ({ endedAs: states.get(row.prefix) === "allowed" ? "allowed" : "lifted", ...row }));
}

/** The last list stays if the node is merely out of reach. */
function fail(error) {
  if (error.status > 0) {
    rows = [];
    notice = error.message;
    tally = "";
    drawSoon();
  }
}

function drawSoon() {
  if (drawing) return;
  drawing = true;
  setTimeout(() => {
    drawing = false;
    if (performance.now() < stillUntilMs) return drawSoon();
    refill($("block-count"), tally);
    refill($("block-list"), rows.length ? rows.toReversed().map(line) : el("li.empty", notice));
  }, DRAW_MS);
}

function line({ prefix, since, state, stale, endedAs }) {
  const mark = endedAs ? pill("none", endedAs) : MARKS[state] && pill(state, MARKS[state]);
  const link = whyLink(prefix, el("span.mono", prefix), mark, stale && !endedAs && pill("stale"), el("time", when(since)));
  return el(endedAs ? "li.ended" : "li", link);
}
