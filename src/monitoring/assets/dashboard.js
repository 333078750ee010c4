import {
  SECOND_UNITS, createElement, formatCount, formatRate, formatSeconds, formatTime, renderChildren,
  renderList,
} from "./format.js";
import { renderPlot } from "./plot.js";
import { renderRackMap } from "./rack_map.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const MAX_STATUS_AGE_MS = 15_000;
const HISTORY_MS = 3_600_000;

const PLOTS = {
  traffic: {
    formatValue: formatRate,
    series: [
      { key: "repair", color: "orange", label: "repair" },
      { key: "client_write", color: "blue", label: "client write" },
      { key: "client_read", color: "teal", label: "client read" },
      { key: "scrub", color: "purple", label: "scrub" },
    ],
  },
  redundancy: {
    formatValue: formatCount,
    series: [
      { key: "under_replicated", color: "orange", label: "total" },
      { key: "single_replica", color: "red", label: "in one rack" },
      { key: "recoverable", color: "teal", label: "only in parity" },
      { key: "unavailable", color: "purple", label: "unavailable" },
    ],
  },
  scrub: {
    formatValue: formatSeconds,
    units: SECOND_UNITS,
    series: [
      { key: "scrub_age_seconds", color: "purple", label: "oldest unverified data" },
      { key: "scrub_period_seconds", color: "teal", label: "scrub period" },
    ],
  },
};

let samples = [];

function getSeverityClass(status) {
  const { safety, warnings } = status;
  const refusesWrites = status.freeze_reason || status.is_awaiting_server_quorum ||
    status.writable_racks < 3 || status.has_too_few_zones;
  if (["unavailable", "at_risk"].includes(safety.level) || refusesWrites) return "down";
  return safety.level === "safe" && warnings.length === 0 ? "live" : "suspect";
}

function renderBanner(severityClass, headline, warnings) {
  document.getElementById("safety").className = severityClass;
  const heading = document.getElementById("headline");
  // A screen reader announces every assignment.
  if (heading.textContent !== headline) heading.textContent = headline;
  renderList(document.getElementById("warnings"), warnings);
  document.querySelector("main").classList.toggle("stale", severityClass === "unknown");
}

function renderStatus(status) {
  renderBanner(getSeverityClass(status), status.headline, status.warnings);
  renderRackMap(status.racks);
  renderChildren(document.getElementById("details"), status.details.flatMap(
    ([label, text]) => [createElement("dt", {}, label), createElement("dd", {}, text)]));
  document.getElementById("update-time").textContent =
    `updated ${formatTime(samples.at(-1).unix_ms)}`;
  for (const [id, plot] of Object.entries(PLOTS)) {
    renderPlot(document.querySelector(`#${id} > div`), samples, plot);
  }
}

async function fetchReport() {
  // fetch() refuses a URL with credentials, which a relative URL would inherit from the page.
  const url = new URL(`status.json?after=${samples.at(-1)?.unix_ms ?? 0}`,
                      location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .catch(() => { throw new Error("this master does not answer; open the dashboard of another"); });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshPage() {
  try {
    const report = await fetchReport();
    samples.push(...report.samples);
    const startMs = samples.at(-1).unix_ms - HISTORY_MS;
    samples = samples.filter((sample) => sample.unix_ms >= startMs);
    renderStatus(report.status);
    if (report.age_ms > MAX_STATUS_AGE_MS) {
      throw new Error(`the leader last reported ${formatSeconds(report.age_ms / 1000)} ago`);
    }
  } catch (error) {
    renderBanner("unknown", "The state of the cluster is unknown.", [`Cause: ${error.message}`]);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
