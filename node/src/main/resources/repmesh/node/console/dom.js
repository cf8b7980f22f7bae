// Building the page. Text only ever becomes text nodes: names come from other people's machines.

export const $ = (id) => document.getElementById(id);

/** el("td.num", "12") is <td class="num">12</td>. Children that are null or false are left out. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

/** Leaves the element alone if it already looks so, which keeps a selection or a click alive. */
export function refill(element, ...children) {
  const next = [...el("div", ...children).childNodes];
  const same = (child, i) => child.isEqualNode(element.childNodes[i]);
  if (next.length === element.childNodes.length && next.every(same)) return;
  const focused = document.activeElement;
  const hadFocus = focused !== element && element.contains(focused);
  fill(element, next);
  if (hadFocus) successorOf(focused, element).focus({ preventScroll: true });
}

/** The control that does the same. If it has gone, the keyboard at least stays in its panel. */
function successorOf(control, panel) {
  const purpose = (it) => it.href ?? it.value;
  const same = [...panel.querySelectorAll(control.tagName)].find((it) => purpose(it) === purpose(control));
  return same ?? set(panel, { tabIndex: -1 });
}

/** What a panel says in the place of an answer. */
export const notice = (words, isError) => el(isError ? "p.error" : "p.soft", words);

export const set = Object.assign;

export const pill = (state, text = state) => el(`span.pill.${state}`, text);

export const whyLink = (prefix, ...children) =>
  set(el("a", children), { href: `#why=${encodeURIComponent(prefix)}` });

export function bar(part, tone) {
  const filled = el(`i.${tone}`);
  filled.style.width = `${100 * Math.min(1, part)}%`;
  return el("span.bar", filled);
}

export function credibilityCell(credibility) {
  const tone = credibility >= 0.9 ? "good" : credibility >= 0.25 ? "warn" : "bad";
  return el("td.gauge", bar(credibility, tone), credibility.toFixed(2));
}

/** A heading that starts with # is over numbers. */
export function table(headings, rows) {
  const heads = headings.map((text) => (text.startsWith("#") ? el("th.num", text.slice(1)) : el("th", text)));
  return el("table", el("thead", el("tr", heads)), el("tbody", rows));
}

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });
const HALF_A_DAY_MS = 43_200_000;

export const ZONE = CLOCK.resolvedOptions().timeZone;

export const count = (n) => WHOLE.format(n);
export const percent = (share) => `${(100 * share).toFixed(1)}%`;
export const clock = (time) => CLOCK.format(new Date(time));
export const when = (time) => (Math.abs(new Date(time) - Date.now()) < HALF_A_DAY_MS ? CLOCK : DATE).format(new Date(time));
/** The node's sentences give times in UTC. */
export const localTimes = (text) => text.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g, (time) => (isNaN(Date.parse(time)) ? time : when(time)));
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function duration(ms) {
  if (ms < 1_000) return `${Math.round(ms)} ms`;
  if (ms < 90_000) return `${(ms / 1_000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return ms < 5_400_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}
