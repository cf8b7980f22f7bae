// The newest blocks, of every kind, and limits. The page never holds more than a screenful or two, however many the node has.
//
// The list is read again and again. Events do not tell of a block's pieces, and a stream would hold
// one of the six connections that all of a browser's tabs share.

import { $, count, el, pill, refill, when, whyLink } from "./dom.js";
import { around, statesOf } from "./prefixes.js";
import { follow, refresh } from "./rounds.js";

const MARKS = { local: "only here", early: "early", paused: "paused", limit: "limited", denied: "denied" };

/** What it means if a row goes before its time. The node does not say why a limit or an early block did. */
const EARLY_ENDS = { early: "ended", limit: "ended", denied: "removed" };

const ROWS = 100;

/** A row that slid from under a moving pointer could not be clicked. */
const STILL_MS = 2_000;

/** The node walks all its blocks for each list, so it is asked less often the more it has. */
const BLOCKS_PER_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 4_000;

/** Newest first. */
let rows = [];
let drawn = [];
let kinds = "";
let emptyWords = "";
let within = "";
let blocksAtNode = 0;
let holding;

export const listPauseMs = () => Math.min(LONGEST_PAUSE_MS, blocksAtNode / BLOCKS_PER_PAUSE_MS);

export function followBlocks() {
  $("narrow").onsubmit = (event) => event.preventDefault();
  $("within").onchange = $("within").onsearch = () => {
    within = $("within").value.trim();
    refresh();
  };
  $("block-list").onpointermove = () => {
    clearTimeout(holding);
    holding = setTimeout(release, STILL_MS);
  };
  $("block-list").onpointerleave = release;
  follow({
    view: "overview",
    path: () => `v1/blocks/newest?${new URLSearchParams({ limit: ROWS, local: true, ...(within && { within }) })}`,
    everyMs: listPauseMs,
    complete: withEnded,
    show,
    clear,
  });
}

/** A filter shortens the list, but not the walk. */
export function noteBlocksAtNode({ blocks, local, early, paused, limited }) {
  blocksAtNode = blocks + local + early + paused + limited;
}

/** One row for each prefix. A deny comes last, since it is the state of a prefix that is blocked too. */
function liveRows(list) {
  const listed = Object.entries({ limit: list.limited, paused: list.paused, early: list.early, local: list.local, block: list.blocks, denied: list.denied });
  const all = listed.flatMap(([state, some = []]) => some.map((row) => ({ ...row, state: row.certified === false ? "local" : state })));
  return [...new Map(all.map((row) => [row.prefix, row])).values()];
}

/** The rows that have left the list stay struck out, as far as the live ones leave room. */
async function withEnded(list, ask) {
  const live = liveRows(list);
  const listed = new Set(live.map((row) => around(row.prefix)[0]));
  const gone = rows.filter((row) => !listed.has(around(row.prefix)[0])).slice(0, Math.max(0, ROWS - list.distinct_total));
  // A row that is now listed in pieces has not ended, whatever its state, and nor has a piece that is whole again.
  const before = new Set(rows.filter((row) => !row.endedAs).map((row) => row.prefix));
  const cutUp = new Set(live.filter((row) => !before.has(row.prefix)).flatMap((row) => around(row.prefix)));
  const justGone = gone.filter((row) => !row.endedAs).map((row) => row.prefix);
  const [states, status] = await Promise.all([statesOf(justGone, ask), justGone.length > 0 && ask("v1/status")]);
  const goesOn = ({ prefix, state }) => states.get(prefix) === state || cutUp.has(around(prefix)[0]) || around(prefix).some((wider) => listed.has(wider));
  const end = ({ prefix, state, until }) => (states.get(prefix) === "allowed" ? "allowed" : Date.parse(until) <= Date.parse(status.mesh_time) ? "expired" : (EARLY_ENDS[state] ?? "lifted"));
  const ended = gone.filter((row) => row.endedAs || !goesOn(row)).map((row) => ({ endedAs: end(row), ...row }));
  return { ...list, rows: [...live, ...ended] };
}

function show(list) {
  rows = list.rows.toSorted((a, b) => Date.parse(b.since) - Date.parse(a.since)).slice(0, ROWS);
  const total = list.distinct_total;
  const totals = { "by the mesh": list.total, "only here": list.local_total, early: list.early_total, paused: list.paused_total, limited: list.limited_total, denied: list.denied_total };
  const parts = Object.entries(totals).filter(([, n]) => n > 0).map(([kind, n]) => `${count(n)} ${kind}`);
  kinds = total > 0 && `${parts.join(", ")}. A partly allowed block counts in pieces.`;
  emptyWords = within ? `Nothing in ${within} is blocked.` : "Nothing is blocked.";
  refill($("block-count"), `${total > ROWS ? `newest ${ROWS} of ` : ""}${count(total)}${within && ` in ${within}`}`);
  draw();
}

function clear(words) {
  [rows, drawn, kinds, emptyWords] = [[], [], "", words];
  refill($("block-count"));
  draw();
}

function release() {
  clearTimeout(holding);
  holding = undefined;
  draw();
}

/** A moving pointer holds only the order. Each row still says what is known of it now. */
function draw() {
  const latest = new Map(rows.map((row) => [row.prefix, row]));
  drawn = holding && drawn.length ? drawn.map(({ prefix, since }) => latest.get(prefix) ?? { prefix, since, isUnlisted: true }) : rows;
  const isHeld = drawn.length !== rows.length || drawn.some((row, i) => row !== rows[i]);
  refill($("block-kinds"), isHeld ? pill("old", "New rows wait while the pointer moves") : kinds);
  refill($("block-list"), drawn.length ? drawn.map(line) : el("li.empty", emptyWords));
}

function line(row) {
  const link = whyLink(row.prefix, el("span.mono", row.prefix), ...marks(row), el("time", when(row.since)));
  return el(row.endedAs ? "li.ended" : row.isUnlisted ? "li.unlisted" : "li", link);
}

function marks({ state, certified, stale, endedAs, isUnlisted }) {
  if (endedAs || isUnlisted) return [pill("none", endedAs ?? "off the list")];
  const words = certified === false ? "uncertified" : MARKS[state];
  return [words && pill(state, words), stale && pill("stale")];
}
