// The figures at the top, and how some of them have moved.

import { $, count, duration, el, fill, percent, plural, refill } from "./dom.js";
import { follow } from "./rounds.js";

const TRENDS_MS = 4_000;
const SVG = "http://www.w3.org/2000/svg";

const tiles = Object.fromEntries(
  Object.entries({
    blocks: "Blocked",
    watched: "On watch",
    heard: "Seats heard",
    news: "News a second",
    credibility: "Mean credibility",
  }).map(([key, title]) => [key, { title, value: el("b", "–"), note: el("small"), trend: el("div.trend") }]),
);

fill(
  $("tiles"),
  Object.entries(tiles).map(([key, tile]) =>
    el(`div.card.tile.${key}`, el("h2", tile.title), tile.value, tile.trend, tile.note),
  ),
);

export function showTiles(mesh, status) {
  const decided = (n) => (mesh.state === "syncing" ? "–" : count(n));
  const heardSites = mesh.sites.filter((site) => site.heard > 0).length;
  show(tiles.blocks, decided(mesh.blocks), `certified, at ${percent(status.threshold)} support or more${mesh.paused > 0 ? `; ${count(mesh.paused)} paused` : ""}`);
  show(tiles.watched, decided(mesh.watched), `and ${decided(mesh.limited)} limited, ${decided(mesh.local)} blocked only here${mesh.early > 0 ? `, ${count(mesh.early)} early` : ""}`);
  show(tiles.heard, [count(mesh.heard), el("span", ` / ${count(mesh.seats)}`)],
    `in ${count(heardSites)} of ${plural(mesh.sites.length, "site")}`);
  show(tiles.credibility, mesh.credibility.toFixed(2), `${plural(mesh.discredited, "seat")} discredited`);
  refill(tiles.news.note, mesh.news_age_ms == null ? "none from most seats" : `median age ${duration(mesh.news_age_ms)}`);
}

export function clearTiles() {
  for (const tile of Object.values(tiles)) {
    if (tile === tiles.news) refill(tile.note);
    else show(tile, "–");
  }
}

/** Always of the last minutes, whatever the chart shows: the longer spans have too few points for a rate. */
export function followTrends() {
  const none = { at_ms: [], blocks: [], watched: [], heard: [], credibility: [] };
  follow({
    view: "overview",
    path: () => "v1/mesh/history?span=minutes",
    everyMs: () => TRENDS_MS,
    show: showTrends,
    clear: () => showTrends(none),
  });
}

function showTrends({ at_ms: at, blocks, watched, heard, credibility, news_items: news }) {
  // News comes in pages, so a rate over a single step is mostly noise.
  const steps = Math.ceil(at.length / 30);
  const rates = at.slice(steps).map((ms, i) => (1_000 * (news[i + steps] - news[i])) / (ms - at[i]));
  refill(tiles.news.value, rates.length ? count(rates.at(-1)) : "–");
  refill(tiles.blocks.trend, sparkline(blocks));
  refill(tiles.watched.trend, sparkline(watched));
  refill(tiles.credibility.trend, sparkline(credibility));
  refill(tiles.heard.trend, sparkline(heard));
  refill(tiles.news.trend, sparkline(rates));
}

function show(tile, value, note) {
  refill(tile.value, value);
  refill(tile.note, note);
}

function sparkline(values) {
  if (values.length < 2) return null;
  const most = Math.max(1, ...values);
  const points = values.map((value, i) => `${(100 * i) / (values.length - 1)},${(29 - (27 * value) / most).toFixed(1)}`);
  const shape = (tag, name, value) => {
    const element = document.createElementNS(SVG, tag);
    element.setAttribute(name, value);
    return element;
  };
  const svg = shape("svg", "viewBox", "0 0 100 30");
  svg.setAttribute("preserveAspectRatio", "none");
  return fill(svg, shape("polygon", "points", `0,30 ${points.join(" ")} 100,30`), shape("polyline", "points", points.join(" ")));
}
