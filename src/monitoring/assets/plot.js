import { createElement, createSvgElement, formatTime } from "./format.js";

const HEIGHT = 170;
const MARGIN = { left: 62, right: 4, top: 8, bottom: 20 };
const TICK_COUNT = 4;
const MIN_SPAN_MS = 60_000;
// A longer interval between two samples is drawn as a gap.
const MAX_SAMPLE_INTERVAL_MS = 10_000;

// Returns a round step such that TICK_COUNT steps cover `maximum`.
function chooseTickStep(maximum, units) {
  const [scale] = units.findLast(([scale]) => maximum >= scale * TICK_COUNT) ?? [1];
  const minimumStep = Math.max(maximum / scale / TICK_COUNT, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return scale * magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= minimumStep);
}

function buildPath(samples, key, getX, getY) {
  return samples.map((sample, index) => {
    const hasGap = index === 0 || sample.unix_ms - samples[index - 1].unix_ms > MAX_SAMPLE_INTERVAL_MS;
    return `${hasGap ? "M" : "L"}${getX(sample.unix_ms).toFixed(1)} ${getY(sample[key]).toFixed(1)}`;
  }).join("");
}

// Draws one line for each element of `series`, with its latest value in the legend.
export function renderPlot(container, samples, { series, formatValue, units = [] }) {
  const width = container.clientWidth;
  const latest = samples.at(-1);
  const spanMs = Math.max(latest.unix_ms - samples[0].unix_ms, MIN_SPAN_MS);
  const values = series.flatMap(({ key }) => samples.map((sample) => sample[key]));
  const step = chooseTickStep(Math.max(...values), units);
  const right = width - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const getX = (unixMs) => right - (latest.unix_ms - unixMs) / spanMs * (right - MARGIN.left);
  const getY = (value) => bottom - value / (step * TICK_COUNT) * (bottom - MARGIN.top);

  const svg = createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, "aria-hidden": true });
  const addLabel = (x, y, anchor, text) =>
    svg.append(createSvgElement("text", { x, y, "text-anchor": anchor }, text));
  for (let index = 0; index <= TICK_COUNT; index++) {
    const y = getY(index * step);
    svg.append(createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }));
    addLabel(MARGIN.left - 6, y + 4, "end", formatValue(index * step));
  }
  for (const [fraction, anchor] of [[1, "start"], [0.5, "middle"], [0, "end"]]) {
    const unixMs = latest.unix_ms - fraction * spanMs;
    addLabel(getX(unixMs), HEIGHT - 4, anchor, formatTime(unixMs));
  }
  for (const { key, color } of series.toReversed()) {
    svg.append(createSvgElement("path", { class: color, d: buildPath(samples, key, getX, getY) }));
  }
  const legend = series.map(({ key, color, label }) =>
    createElement("li", { class: color }, `${label} ${formatValue(latest[key])}`));
  container.replaceChildren(svg, createElement("ul", { class: "legend" }, ...legend));
}
