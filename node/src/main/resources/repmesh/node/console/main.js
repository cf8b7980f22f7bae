// Signs in, and starts the panels.

import { get, session } from "./api.js";
import { showCondition } from "./banner.js";
import { followBlocks, noteBlocksAtNode } from "./blocks.js";
import { followHistory, highlight } from "./credibility.js";
import { $, notice, refill } from "./dom.js";
import { followFleet } from "./fleet.js";
import { showHealth } from "./health.js";
import { followInterventions } from "./interventions.js";
import { filterReporters, followReporters } from "./reporters.js";
import { follow, refresh, startRounds } from "./rounds.js";
import { onSiteChosen, showSites } from "./sites.js";
import { clearTiles, followTrends, showTiles } from "./tiles.js";
import { startSearch } from "./why.js";

function start() {
  if (!$("console").hidden) return;
  $("sign-in").hidden = true;
  $("console").hidden = false;
  $("sign-out").onclick = () => session.close();
  follow({ view: "console", path: () => "v1/mesh", show: showMesh, clear: clearMesh });
  followBlocks();
  followInterventions();
  followTrends();
  followHistory();
  followReporters();
  followFleet();
  onSiteChosen((site) => {
    highlight(site);
    filterReporters(site);
  });
  startSearch();
  addEventListener("hashchange", showView);
  showView();
  startRounds(showCondition);
}

function showView() {
  const isFleet = new URLSearchParams(location.hash.slice(1)).has("fleet");
  $("fleet").hidden = !isFleet;
  $("overview").hidden = isFleet;
  $("to-fleet").ariaCurrent = isFleet ? "page" : null;
  $("to-overview").ariaCurrent = isFleet ? null : "page";
  refresh();
}

function showMesh(mesh, status) {
  $("identity").textContent = `${status.name} at ${status.site} · ${mesh.mesh}`;
  noteBlocksAtNode(mesh);
  showTiles(mesh, status);
  showSites(mesh.sites);
  showHealth(mesh, status);
}

function clearMesh(words, isError) {
  clearTiles();
  showSites([]);
  refill($("health"), notice(words, isError));
}

function askForToken() {
  $("sign-in").hidden = false;
  $("refusal").textContent = session.takeReason();
  $("token").focus();
  $("sign-in").onsubmit = (event) => {
    event.preventDefault();
    const token = $("token").value.trim();
    get("v1/status", undefined, token).then(
      () => {
        session.open(token);
        start();
      },
      (error) => ($("refusal").textContent = error.message),
    );
  };
}

/** A browser never sends the part after #, and we take it out of the address bar at once. */
function takeTokenFromLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!link.has("token")) return false;
  session.open(link.get("token"));
  link.delete("token");
  history.replaceState(null, "", link.size ? `#${link}` : location.pathname);
  return true;
}

// A link that differs only after the # does not load the page again.
addEventListener("hashchange", () => takeTokenFromLink() && location.reload());
takeTokenFromLink();
if (session.token) start();
else askForToken();
