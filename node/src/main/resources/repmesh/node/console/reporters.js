// The least credible reporters, or those that the filter names.

import { get, repeat } from "./api.js";
import { $, count, credibilityCell, el, pill, refill, set, table } from "./dom.js";

const ROWS = 100;
const PATIENCE_MS = 30_000;

/** The answer grows with the mesh, so a large one is asked less often. */
const PAUSE_MS_PER_REPORTER = 4;
const LEAST_PAUSE_MS = 2_000;

let reporters = [];

export function followReporters() {
  $("reporter-filter").oninput = draw;
  repeat(() => Math.max(LEAST_PAUSE_MS, PAUSE_MS_PER_REPORTER * reporters.length), async () => {
    // Guests weigh nothing, and would otherwise fill the top.
    reporters = (await get("v1/reporters", PATIENCE_MS)).reporters.sort(
      (a, b) => a.guest - b.guest || a.credibility - b.credibility,
    );
    draw();
  });
}

export function filterReporters(site) {
  $("reporter-filter").value = site;
  draw();
}

function draw() {
  const found = matching($("reporter-filter").value.trim().toLowerCase());
  $("reporter-count").textContent = found.length > ROWS ? `lowest ${ROWS} of ${count(found.length)}` : count(found.length);
  refill($("reporters"), table(["Name", "Site", "Credibility", ""], found.slice(0, ROWS).map(row)));
}

/** A whole site's name means that site: site-1 is not to bring site-10 along. */
function matching(text) {
  const ofSite = reporters.filter((reporter) => reporter.site.toLowerCase() === text);
  const mentions = ({ name, site, id }) =>
    name.toLowerCase().includes(text) || site.toLowerCase().includes(text) || id.startsWith(text);
  return ofSite.length ? ofSite : reporters.filter(mentions);
}

function row(reporter) {
  const cells = [el("td.name", reporter.name), el("td.name.soft", reporter.site), credibilityCell(reporter.credibility)];
  return set(el("tr", cells, el("td.num", mark(reporter))), { title: reporter.reason ?? reporter.id });
}

function mark({ forked, guest, probation }) {
  if (forked) return pill("block", "forked");
  if (guest) return pill("none", "guest");
  return probation && pill("watch", "probation");
}
