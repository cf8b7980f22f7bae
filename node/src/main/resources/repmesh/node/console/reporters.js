// The outliers and the least credible reporters, or those that the filter names.

import { $, count, credibilityCell, el, localTimes, notice, pill, refill, set, table } from "./dom.js";
import { follow } from "./rounds.js";

const ROWS = 100;

/** The answer grows with the mesh, so a large one is asked less often. */
const PAUSE_MS_PER_REPORTER = 4;
const LEAST_PAUSE_MS = 2_000;

let reporters;
let openId;

export function followReporters() {
  $("reporter-filter").oninput = $("reporter-outliers").onchange = draw;
  $("reporters").onclick = (event) => {
    const id = event.target.closest("tbody tr")?.querySelector("button")?.value;
    if (id === undefined) return;
    openId = id === openId ? undefined : id;
    draw();
  };
  follow({
    view: "overview",
    path: () => "v1/reporters",
    everyMs: () => Math.max(LEAST_PAUSE_MS, PAUSE_MS_PER_REPORTER * reporters.length),
    show(answer) {
      // Guests weigh nothing, and would otherwise fill the top.
      reporters = answer.reporters.toSorted((a, b) => a.guest - b.guest || !a.outlier - !b.outlier || a.credibility - b.credibility);
      draw();
    },
    clear(words, isError) {
      reporters = undefined;
      refill($("reporter-count"));
      refill($("reporters"), notice(words, isError));
    },
  });
}

export function filterReporters(site) {
  $("reporter-filter").value = site;
  draw();
}

function draw() {
  if (!reporters) return;
  const found = matching($("reporter-filter").value.trim().toLowerCase()).filter((it) => it.outlier || !$("reporter-outliers").checked);
  $("reporter-count").textContent = found.length > ROWS ? `lowest ${ROWS} of ${count(found.length)}` : count(found.length);
  refill($("reporters"), table(["Name", "Site", "Credibility", ""], found.slice(0, ROWS).flatMap(rows)));
}

/** A whole site's name means that site: site-1 is not to bring site-10 along. */
function matching(text) {
  const ofSite = reporters.filter((reporter) => reporter.site.toLowerCase() === text);
  const mentions = ({ name, site, id }) =>
    name.toLowerCase().includes(text) || site.toLowerCase().includes(text) || id.startsWith(text);
  return ofSite.length ? ofSite : reporters.filter(mentions);
}

/** Its line, and under it, once chosen, why it stands so. */
function rows(reporter) {
  const line = el(
    "tr.choosable",
    el("td.name", set(el("button.plain", reporter.name), { value: reporter.id })),
    el("td.name.soft", reporter.site),
    credibilityCell(reporter.credibility),
    el("td.num", mark(reporter)),
  );
  if (reporter.id !== openId && !$("reporter-outliers").checked) return [line];
  const reason = el("td.reason", localTimes(reporter.reason ?? "In full credit."), reporter.outlier && el("p", reporter.outlier), el("p.mono.soft", reporter.id));
  return [line, el("tr", set(reason, { colSpan: 4 }))];
}

function mark({ forked, guest, probation, discredited, outlier }) {
  if (forked) return pill("block", "forked");
  if (guest) return pill("none", "guest");
  if (probation) return pill("none", "probation");
  return discredited ? pill("watch", "discredited") : outlier && pill("warn", "outlier");
}
