// How bad things are, and what to do first, in one line.

import { count, names } from "./format.js";

const REMEDIES = {
  unreachable: "start",
  disk_full: "free some space on",
  disk_hung: "check the disk of",
  recovering: "wait for",
  stopping: "wait for the restart of",
};

/** Gives a tone and a text for an overview, or null if all is well. */
export function headline({ places, nodes }) {
  const having = (items, health) => items.filter((item) => item.health === health).map(({ name }) => name);
  const advice = Object.entries(REMEDIES)
    .filter(([health]) => having(nodes, health).length > 0)
    .map(([health, remedy]) => `${remedy} ${names(having(nodes, health))}`);
  const halted = having(places, "halted");
  if (halted.length > 0) advice.push(`see \`waypoint status\` about ${names(halted)}`);
  const down = halted.length + having(places, "unavailable").length;
  if (down === 0) return advice.length > 0 ? ["warn", `All depots serve; ${advice.join("; ")}.`] : null;
  const state = `${count(down)} of ${count(places.length)} depots ${down === 1 ? "does" : "do"} not serve`;
  return ["bad", `${state}; ${advice.join("; ") || "if that lasts, see `waypoint status`"}.`];
}
