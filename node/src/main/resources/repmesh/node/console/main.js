// Signs in, and starts the panels.

import { get, repeat, session } from "./api.js";
import { watchCondition } from "./banner.js";
import { followBlocks } from "./blocks.js";
import { followHistory, highlight } from "./credibility.js";
import { $ } from "./dom.js";
import { followFleet } from "./fleet.js";
import { showHealth } from "./health.js";
import { filterReporters, followReporters } from "./reporters.js";
import { onSiteChosen, showSites } from "./sites.js";
import { showTiles, showTrends } from "./tiles.js";
import { startSearch } from "./why.js";

const SURVEY_MS = 1_000;

function start() {
  $("sign-in").hidden = true;
  $("console").hidden = false;
  $("sign-out").onclick = session.close;
  let status;
  watchCondition((latest) => (status = latest));
  repeat(() => (status ? SURVEY_MS : 50), async () => status && showMesh(await get("v1/mesh"), status));
  followBlocks();
  followHistory(showTrends);
  followReporters();
  followFleet();
  onSiteChosen((site) => {
    highlight(site);
    filterReporters(site);
  });
  startSearch();
}

function showMesh(mesh, status) {
  $("identity").textContent = `${status.name} at ${status.site} · ${mesh.mesh}`;
  showTiles(mesh, status);
  showSites(mesh.sites);
  showHealth(mesh, status);
}

function askForToken() {
  $("sign-in").hidden = false;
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
  if (link.has("token")) {
    session.open(link.get("token"));
    link.delete("token");
    history.replaceState(null, "", link.size ? `#${link}` : location.pathname);
  }
}

takeTokenFromLink();
if (session.token) start();
else askForToken();
