// Says, where it cannot be missed, when the rest of the page is not to be relied on.

import { get, session, sleep } from "./api.js";
import { $, clock, pill, refill } from "./dom.js";

const LOOK_MS = 1_000;

const WARNINGS = {
  stale: () => [
    "This node is stale",
    "It is cut off or far behind. What you see may be out of date, and it refuses confirmations. Ask another node.",
  ],
  syncing: () => ["This node is syncing", "It shows no decision until it has caught up with the mesh."],
  unreachable: (lastMs) => [
    "This node does not answer",
    lastMs ? `What you see is from ${clock(lastMs)}. Still trying.` : "Still trying.",
  ],
};

/** Goes on in a hidden tab too, whose title then carries the warning. */
export async function watchCondition(onStatus) {
  let name = location.host;
  let lastMs;
  for (;;) {
    const status = await get("v1/status").catch((error) => (error.status === 401 ? session.close() : null));
    if (status) {
      name = status.name;
      lastMs = Date.now();
      document.body.dataset.partial = status.partial;
      onStatus(status);
    }
    show(status?.state ?? "unreachable", name, lastMs);
    await sleep(LOOK_MS);
  }
}

function show(condition, name, lastMs) {
  const warning = WARNINGS[condition]?.(lastMs);
  document.body.dataset.condition = condition;
  document.title = `${warning ? `${condition.toUpperCase()} · ` : ""}${name} · repmesh`;
  refill($("condition"), pill(condition));
  $("banner").hidden = !warning;
  warning?.forEach((text, i) => refill($("banner").children[i], text));
}
