// Says, where it cannot be missed, when the rest of the page is not to be relied on.

import { $, clock, pill, refill } from "./dom.js";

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

export function showCondition({ name = location.host, state, isOld, fromMs }) {
  if (!state) return;
  const condition = isOld && state === "fresh" ? "old" : state;
  const warning = WARNINGS[condition]?.(fromMs);
  document.body.dataset.condition = condition;
  document.body.classList.toggle("is-old", isOld);
  document.title = `${condition === "fresh" ? "" : `${condition.toUpperCase()} · `}${name} · repmesh`;
  refill($("condition"), pill(condition, condition === "old" ? `old: from ${clock(fromMs)}` : condition));
  $("banner").hidden = !warning;
  warning?.forEach((text, i) => refill($("banner").children[i], text));
}
