// How each site stands. Choosing one narrows the chart and the reporters to it.

import { $, count, credibilityCell, el, percent, refill, set, table } from "./dom.js";

const ROWS = 200;

let sites = [];
let chosen = "";

export function onSiteChosen(listener) {
  $("sites").onclick = (event) => {
    const site = event.target.closest("tbody tr")?.querySelector("button").value;
    if (site === undefined) return;
    chosen = site === chosen ? "" : site;
    showSites(sites);
    listener(chosen);
  };
}

export function showSites(latest) {
  const heard = (site) => site.heard / site.seats;
  sites = latest.toSorted((a, b) => heard(a) - heard(b) || a.credibility - b.credibility);
  refill($("sites"), table(["Site", "#Heard", "Mean", "#Lowest", "#Weight"], sites.slice(0, ROWS).map(row)));
}

function row(site) {
  const tone = site.heard === site.seats ? "good" : site.heard > 0 ? "warn" : "bad";
  return el(
    site.site === chosen ? "tr.choosable.chosen" : "tr.choosable",
    el("td.name", set(el("button.plain", el(`i.dot.${tone}`), site.site), { value: site.site })),
    el("td.num", `${count(site.heard)} / ${count(site.seats)}`),
    credibilityCell(site.credibility),
    el("td.num", site.lowest.toFixed(2)),
    el("td.num", percent(site.share)),
  );
}
