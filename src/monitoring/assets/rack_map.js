import { createElement, formatSize, renderList } from "./format.js";

// Above this count a rack is a small cell, and the racks with faults are also listed by name.
const MAX_LABELLED_RACK_COUNT = 24;
// The symbol makes the state readable without color.
const STATE_SYMBOLS = { down: "×", partial: "!", suspect: "?", live: "" };

const map = document.getElementById("rack-map");
const description = document.getElementById("rack-description");
const nameCollator = new Intl.Collator(undefined, { numeric: true });
let selectedCell = null;

function getRackState({ chunkservers: { live, suspect, dead }, faulty_disks }) {
  if (live === 0) return "down";
  if (dead > 0 || faulty_disks > 0) return "partial";
  return suspect > 0 ? "suspect" : "live";
}

function describeSpace(rack) {
  return rack.capacity_bytes > 0 ? `${formatSize(rack.available_bytes)} free` : "offline";
}

function describeRack(rack) {
  const { live, suspect, dead } = rack.chunkservers;
  const disks = rack.faulty_disks > 0 ? `; faulty disks: ${rack.faulty_disks}` : "";
  return `${rack.name}: ${live} live, ${suspect} suspect, ${dead} dead${disks}; ${describeSpace(rack)}`;
}

function createLabel(rack, symbol) {
  const { live, suspect, dead } = rack.chunkservers;
  return [createElement("b", {}, `${symbol} ${rack.name}`),
          createElement("small", {}, `${live} of ${live + suspect + dead} live`),
          createElement("small", {}, describeSpace(rack))];
}

function renderCell(cell, rack, isCompact) {
  const state = getRackState(rack);
  cell.className = `rack ${state}`;
  cell.title = describeRack(rack);
  const symbol = STATE_SYMBOLS[state];
  cell.replaceChildren(...(isCompact ? [symbol] : createLabel(rack, symbol)));
}

export function renderRackMap(unsortedRacks) {
  const racks = unsortedRacks.toSorted((left, right) => nameCollator.compare(left.name, right.name));
  const isCompact = racks.length > MAX_LABELLED_RACK_COUNT;
  map.classList.toggle("compact", isCompact);
  // Cells are reused, so that an update keeps the focus and the tooltip.
  if (map.children.length !== racks.length) {
    map.replaceChildren(...racks.map(() => createElement("div", { tabindex: 0 })));
    description.textContent = isCompact ? `${racks.length} racks. Point at one for its details.` : "";
  }
  racks.forEach((rack, index) => renderCell(map.children[index], rack, isCompact));
  if (selectedCell?.isConnected) description.textContent = selectedCell.title;

  const faultyRacks = ["down", "partial", "suspect"].flatMap(
    (state) => racks.filter((rack) => getRackState(rack) === state));
  renderList(document.getElementById("rack-faults"), isCompact
    ? faultyRacks.map((rack) => `${STATE_SYMBOLS[getRackState(rack)]} ${describeRack(rack)}`) : []);
}

for (const eventName of ["mouseover", "focusin"]) {
  map.addEventListener(eventName, ({ target }) => {
    const cell = target.closest(".rack");
    if (!cell) return;
    selectedCell = cell;
    description.textContent = cell.title;
  });
}
