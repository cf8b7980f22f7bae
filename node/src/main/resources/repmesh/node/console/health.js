// What an operator would check first, each with a light.

import { $, ZONE, count, duration, el, localTimes, percent, refill } from "./dom.js";

const LATE_NEWS_MS = 5_000;
const BUSY_CORE_MS = 500;
const WRONG_CLOCK_MS = 2_000;

export function showHealth(mesh, status) {
  const age = mesh.news_age_ms;
  const clockErrorMs = Math.abs(status.clock_error_ms);
  const hasMajority = !status.warnings.some((text) => text.startsWith("A block is out of reach: only"));
  refill(
    $("health"),
    check(hasMajority && mesh.heard_credibility >= status.threshold, "bad", "Support within reach",
      hasMajority ? `${percent(mesh.heard_credibility)}, needs ${percent(status.threshold)}` : "needs over half the seats"),
    check(age != null && age <= LATE_NEWS_MS, "bad", "News", age == null ? "none yet" : `${duration(age)} old`),
    check(!status.partial, "warn", "Evidence", status.partial ? "partial" : "whole"),
    ownLog(mesh, status),
    check(!status.disk_failure, "bad", "Disk", status.disk_failure ? "has failed" : "works"),
    check(status.repaired, "warn", "Repair",
      status.repaired ? "done" : status.logs_to_repair ? `${count(status.logs_to_repair)} logs to go` : "waits"),
    check(!status.short_of_copies.length, "bad", "Logs short of copies",
      status.short_of_copies.length ? count(status.short_of_copies.length) : "none"),
    check(mesh.core_wait_ms <= BUSY_CORE_MS, "warn", "Core", `answers in ${duration(mesh.core_wait_ms)}`),
    check(clockErrorMs <= WRONG_CLOCK_MS, "warn", "Clock", clockErrorMs ? `${duration(clockErrorMs)} off` : "agrees"),
    check(!status.forked.length, "warn", "Forked logs", status.forked.length ? count(status.forked.length) : "none"),
    check(true, "warn", "Roster", `version ${status.roster_version}`),
    check(true, "warn", "Times shown", ZONE),
    status.enforcers.map(enforcer),
    status.warnings.map((text) => el("li.warning", localTimes(text))),
  );
}

function ownLog({ heard }, { writable, seats_to_write: needed }) {
  const obstacle = heard < needed ? `needs ${count(needed)} seats, hears ${count(heard)}` : "takes no entries";
  return check(writable, "bad", "Own log", writable ? "takes entries" : obstacle);
}

function enforcer({ name, mode, prefixes, over_cap: overCap, problem }) {
  if (problem) return check(false, "bad", name, "is broken");
  const holds = `${mode === "shadow" ? "would block" : "blocks"} ${count(prefixes)}`;
  return check(!overCap, "warn", name, overCap ? `${holds}, ${count(overCap)} over its cap` : holds);
}

function check(isWell, otherwise, name, finding) {
  return el("li", el(`i.dot.${isWell ? "good" : otherwise}`), name, el("span", finding));
}
