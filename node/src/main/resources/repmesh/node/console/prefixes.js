// Prefixes as the node writes them, and their present states.

const PREFIXES_PER_REQUEST = 64;

/** The prefix, and then each wider one that a verdict can name. IPv6 is written out in full. */
export function around(prefix) {
  const [address, length] = prefix.split("/");
  const [mark, radix, width, size, widest] = address.includes(":") ? [":", 16, 16, 128, 32] : [".", 10, 8, 32, 16];
  const binary = (text) => text.split(mark).filter(Boolean).map((part) => parseInt(part, radix).toString(2).padStart(width, "0")).join("");
  const [head, tail = ""] = address.split("::").map(binary);
  const bits = head.padEnd(size - tail.length, "0") + tail;
  return Array.from({ length: Math.max(1, length - widest + 1) }, (_, less) => {
    const parts = bits.slice(0, length - less).padEnd(size, "0").match(new RegExp(`.{${width}}`, "g"));
    return `${parts.map((part) => parseInt(part, 2).toString(radix)).join(mark)}/${length - less}`;
  });
}

/** From the node's memory alone, so it may be asked often. */
export async function statesOf(prefixes, ask) {
  const states = new Map();
  for (let i = 0; i < prefixes.length; i += PREFIXES_PER_REQUEST) {
    const { reasons } = await ask(`v1/reasons?prefixes=${prefixes.slice(i, i + PREFIXES_PER_REQUEST)}`);
    reasons.forEach(({ prefix, state }) => states.set(prefix, state));
  }
  return states;
}
