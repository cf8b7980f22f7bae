// The policy's pauses, promotions and lifts, and who signed them. The panel shows only while there are any.

import { $, count, el, pill, refill, when, whyLink } from "./dom.js";
import { follow } from "./rounds.js";

const ROWS = 20;
const TONES = { pause: "paused", promote: "early", lift: "none" };

export function followInterventions() {
  follow({ view: "overview", path: () => "v1/policy/interventions", show, clear: () => show({ interventions: [] }) });
}

function show({ interventions }) {
  // Lifts are history, so they must not push a pause off the list.
  const rows = interventions.toReversed().toSorted((a, b) => (a.kind === "lift") - (b.kind === "lift"));
  $("interventions").hidden = rows.length === 0;
  refill($("intervention-count"), rows.length > ROWS && `${ROWS} of ${count(rows.length)}`);
  refill($("intervention-list"), rows.slice(0, ROWS).map(line));
}

function line(entry) {
  const signers = entry.first_signers ?? entry.signers;
  return el("li", el("p", pill(TONES[entry.kind], entry.kind), " ", ...effect(entry)),
    el("p.soft", `${when(entry.since)}, by ${signers.join(" and ")}${entry.note && `: ${entry.note}`}`));
}

function effect({ kind, prefix, subject, until }) {
  if (kind === "pause") return [`No new block until ${when(until)}`];
  if (kind === "promote") return [`${subject} can block until ${when(until)}`];
  return prefix ? [whyLink(prefix, el("span.mono", prefix))] : [`All blocks since ${when(subject.replace("since ", ""))}`];
}
