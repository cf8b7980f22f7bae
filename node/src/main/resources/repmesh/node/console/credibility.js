// Each site's credibility over time. The lowest few get a colour and a name; the rest are grey.

import { $, clock, el, plural, refill, when } from "./dom.js";
import { follow, refresh } from "./rounds.js";
import uPlot from "./uPlot.esm.js";

const REFRESH_MS = 4_000;
const HEIGHT = 200;
const COLOURS = ["#f0616d", "#f5a13b", "#b07cf5", "#27b3c9", "#5b8cff", "#3fb87f"];
const GREY = "#8b95a766";
const GRID = { stroke: "#8b95a722", width: 1 };
const AXIS = { stroke: "#7d8798", grid: GRID, ticks: { show: false }, font: "11px Inter, system-ui, sans-serif" };

const choices = { span: "minutes", measure: "credibility" };
const NO_HISTORY = { at_ms: [], sites: [] };
let history = NO_HISTORY;
let excuse = "";
let chosenSite = "";
let coloured = [];
let plot;
let plottedSites;

export function followHistory() {
  const take = (answer, words) => {
    [history, excuse] = [answer, words];
    draw();
  };
  offer("span", refresh);
  offer("measure", draw);
  new ResizeObserver(() => plot?.setSize(size())).observe($("chart"));
  follow({
    view: "overview",
    path: () => `v1/mesh/history?span=${choices.span}`,
    everyMs: () => REFRESH_MS,
    show: (answer) => take(answer, "There is no history until the node has caught up."),
    clear: (words) => take(NO_HISTORY, words),
  });
}

export function highlight(site) {
  chosenSite = site;
  draw();
}

function offer(choice, onChange) {
  const buttons = [...$(choice).children];
  for (const button of buttons) {
    button.onclick = () => {
      buttons.forEach((other) => other.setAttribute("aria-pressed", other === button));
      choices[choice] = button.value;
      onChange();
    };
  }
}

const size = () => ({ width: $("chart").clientWidth, height: HEIGHT });
const valuesOf = (site) => site[choices.measure];

function draw() {
  const lowest = history.sites.toSorted((a, b) => valuesOf(a).at(-1) - valuesOf(b).at(-1)).slice(0, COLOURS.length);
  const named = history.sites.filter((site) => (chosenSite ? site.site === chosenSite : lowest.includes(site)));
  // By their order in the roster, so that two sites do not swap colours as they pass each other.
  coloured = named.map((site) => site.site);
  const sites = JSON.stringify(history.sites.map((site) => site.site));
  if (sites !== plottedSites) {
    plot?.destroy();
    plot = newPlot();
    plottedSites = sites;
  }
  plot.series.slice(1).forEach((series) => (series.width = coloured.includes(series.label) ? 2 : 1));
  plot.setData([history.at_ms.map((ms) => ms / 1_000), ...history.sites.map(valuesOf)]);
  showLegend();
}

function newPlot() {
  const line = ({ site }) => ({
    label: site,
    stroke: () => COLOURS[coloured.indexOf(site)] ?? GREY,
    points: { show: false },
  });
  const options = {
    ...size(),
    padding: [10, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, points: { show: false } },
    scales: { y: { range: (_, least) => [Math.max(0, Math.floor(10 * (least ?? 0) - 0.2) / 10), 1] } },
    axes: [{ ...AXIS, size: 28, space: 90, values: (_, ticks) => ticks.map((s) => clock(1_000 * s)) }, { ...AXIS, size: 40 }],
    series: [{}, ...history.sites.map(line)],
    hooks: { setCursor: [showLegend] },
  };
  return new uPlot(options, [[], ...history.sites.map(() => [])], $("chart"));
}

/** The values under the pointer, or else the latest. */
function showLegend() {
  const index = Math.min(plot?.cursor.idx ?? Infinity, history.at_ms.length - 1);
  if (index < 0) return refill($("legend"), excuse);
  const key = (colour, ...text) => {
    const swatch = el("i");
    swatch.style.background = colour;
    return el("span", swatch, text);
  };
  const others = history.sites.length - coloured.length;
  refill(
    $("legend"),
    history.sites
      .filter((site) => coloured.includes(site.site))
      .map((site, i) => key(COLOURS[i], `${site.site} `, el("b", valuesOf(site)[index]?.toFixed(2) ?? "–"))),
    others > 0 && key(GREY, plural(others, "other")),
    el("time", when(history.at_ms[index])),
  );
}
