// Every node by site, as each says it is. Only the sites that are open have rows in the page.

import { $, count, duration, el, pill, plural, refill, set, table } from "./dom.js";
import { follow } from "./rounds.js";

/** The answer grows with the mesh, so a large one is asked less often. */
const PAUSE_MS_PER_NODE = 1.5;
const LEAST_PAUSE_MS = 2_000;
/** With no more nodes to show than this, every site is open at first. */
const FEW = 100;

let nodes = [];
let excuse;
const chosen = new Map();

export function followFleet() {
  $("fleet-filter").oninput = $("fleet-unwell").onchange = () => {
    chosen.clear();
    draw();
  };
  $("fleet-open").onclick = () => {
    nodes.forEach((node) => chosen.set(node.site, true));
    draw();
  };
  $("fleet-sites").onclick = (event) => {
    const button = event.target.closest("button");
    if (!button) return;
    chosen.set(button.value, button.ariaExpanded !== "true");
    draw();
  };
  follow({
    view: "fleet",
    path: () => "v1/fleet",
    everyMs: () => Math.max(LEAST_PAUSE_MS, PAUSE_MS_PER_NODE * nodes.length),
    show: (answer) => take(answer.nodes),
    clear: (words) => take([], words),
  });
}

function take(latest, words) {
  [nodes, excuse] = [latest, words];
  draw();
}

const sensorFails = (node) => ["silent", "idle"].includes(node.sensor?.state);
const isOnlyUnready = (node) => node.state === "fresh" && node.writable && !node.ready;
const isUnwell = (node) => node.state !== "fresh" || !node.writable || !node.ready || node.enforcers.broken > 0 || sensorFails(node);

function draw() {
  const found = matching($("fleet-filter").value.trim().toLowerCase()).filter(
    (node) => !$("fleet-unwell").checked || isUnwell(node),
  );
  const unwell = (some) => some.filter(isUnwell).length / some.length;
  const sites = [...Map.groupBy(found, (node) => node.site)].sort(
    ([a, ofA], [b, ofB]) => unwell(ofB) - unwell(ofA) || a.localeCompare(b, "en", { numeric: true }),
  );
  refill($("fleet-summary"), excuse ?? summary(nodes));
  $("fleet-none").hidden = found.length > 0 || Boolean(excuse);

  // Each part is kept unless it has changed, or a heading would lose the focus at every answer.
  const list = $("fleet-sites");
  while (list.children.length > sites.length) list.lastChild.remove();
  while (list.children.length < sites.length) list.append(el("section", el("h3"), el("div.scroll")));
  sites.forEach(([site, some], i) => {
    const isOpen = chosen.get(site) ?? found.length <= FEW;
    const [heading, body] = list.children[i].children;
    refill(heading, set(el("button.plain", el("b", site), summary(some)), { value: site, ariaExpanded: `${isOpen}` }));
    refill(body, isOpen && rows(some));
  });
}

/** A whole site's name means that site: site-1 is not to bring site-10 along. */
function matching(text) {
  const ofSite = nodes.filter((node) => node.site.toLowerCase() === text);
  const mentions = (node) => [node.name, node.site, node.state, node.version].some((it) => it?.toLowerCase().includes(text));
  return ofSite.length ? ofSite : nodes.filter(mentions);
}

function summary(some) {
  const flag = (tone, words, test) => {
    const n = some.filter(test).length;
    return n > 0 && pill(tone, `${count(n)} ${words}`);
  };
  const versions = [...Map.groupBy(some.filter((node) => node.version), (node) => node.version)];
  const named = versions.sort(([, a], [, b]) => b.length - a.length).map(([version, on]) => `${count(on.length)} on ${version}`);
  return [
    el("span.soft", plural(some.length, "node")),
    ...["fresh", "syncing", "stale", "silent", "unknown"].map((state) => flag(state, state, (node) => node.state === state)),
    flag("bad", "cannot write", (node) => node.writable === false),
    flag("warn", "not ready", isOnlyUnready),
    flag("bad", "with a broken enforcer", (node) => node.enforcers?.broken > 0),
    flag("bad", "with a silent sensor", (node) => node.sensor?.state === "silent"),
    flag("warn", "with an idle sensor", (node) => node.sensor?.state === "idle"),
    flag("none", "with no sensor", (node) => node.sensor?.state === "none"),
    el("small", named.slice(0, 3).join(", "), named.length > 3 && ", and other versions"),
  ];
}

function rows(some) {
  const row = (node) =>
    el(
      "tr",
      el("td.name", node.name, node.guest && " (guest)"),
      el("td", pill(node.state), node.writable === false && pill("bad", "cannot write"), isOnlyUnready(node) && pill("warn", "not ready"), lastHeard(node)),
      el("td.name", node.version),
      el("td", node.lag_ms !== undefined && duration(node.lag_ms)),
      el("td", node.enforcers && enforcers(node.enforcers)),
      el("td", node.sensor && sensor(node.sensor)),
    );
  const worstFirst = some.toSorted((a, b) => isUnwell(b) - isUnwell(a));
  return table(["Node", "State", "Version", "Lag", "Enforcers", "Sensor"], worstFirst.map(row));
}

const lastHeard = ({ state, heard_ms_ago }) =>
  state === "silent" && heard_ms_ago !== undefined && el("small", ` for ${duration(heard_ms_ago)}`);

function enforcers({ total, broken, shadow }) {
  if (broken > 0) return pill("bad", `${broken} of ${total} broken`);
  return total === 0 ? el("span.soft", "none") : `${total} up${shadow > 0 ? `, ${shadow} in shadow mode` : ""}`;
}

function sensor({ state, silent_seconds, idle_seconds }) {
  if (state === "silent") return pill("bad", `silent for ${duration(1_000 * silent_seconds)}`);
  if (state === "idle") return pill("warn", `idle for ${duration(1_000 * idle_seconds)}`);
  return state === "none" ? el("span.soft", "none") : state;
}
