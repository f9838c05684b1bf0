// @ts-check
// Text from the server reaches the page only as text nodes, through createElement and append.

/**
 * @typedef {{state: string, cause: string, lag_seconds: number, complete_through: string,
 *   fullsync_progress: number, pending_writes?: number, queue_bytes?: number,
 *   catch_up_seconds?: number}} Progress
 * @typedef {{site: string, connected: boolean, round_trip_seconds: number, saturated: boolean}} Link
 * @typedef {{name: string, zone: string, client_address: string, reachable: boolean,
 *   leader_count?: number, replica_count?: number, recovering_replica_count?: number,
 *   disk_full?: boolean, write_failure?: ?string, links?: Link[]}} NodeStatus
 * @typedef {Progress & {site: string, role: string, source: string, epoch: number,
 *   key_count: number, partition_count: number, accepting_writes: boolean,
 *   unavailable_partitions: number[], nodes: NodeStatus[],
 *   outages: {cause: string, partitions: number[]}[],
 *   sinks: (Progress & {name: string})[]}} SiteStatus
 * @typedef {Record<string, number>} SiteValues
 * @typedef {{time_millis: number, lag_seconds: SiteValues, sent_bits_per_second: SiteValues,
 *   received_bits_per_second: SiteValues}} Sample
 * @typedef {[factor: number, suffix: string][]} Units
 */

const REFRESH_PERIOD_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
/** A chart's line is interrupted where samples are further apart. */
const MAX_SAMPLE_GAP_MILLIS = 10000;
const MIN_CHART_SPAN_MILLIS = 60000;
const PLOT = {left: 68, right: 570, top: 10, bottom: 196};
const SERIES_COLOR_COUNT = 4;
/** @type {Units} */
const SECONDS = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
/** @type {Units} */
const BIT_RATES = [[1e9, "Gbit/s"], [1e6, "Mbit/s"], [1e3, "kbit/s"]];
/** @type {Units} */
const BYTES = [[2 ** 30, "GiB"], [2 ** 20, "MiB"], [2 ** 10, "KiB"], [1, "B"]];
const SEVERITIES = new Map([["streaming", "ok"], ["fullsync", "warning"], ["paused", "neutral"]]);

/** @type {(value: number, units: Units) => Units[number]} */
const selectUnit = (value, units) => units.find(([factor]) => value >= factor) ?? units[units.length - 1];

/** @type {(value: number, units: Units, unit?: Units[number]) => string} */
const formatQuantity = (value, units, unit = selectUnit(value, units)) =>
  `${Number((value / unit[0]).toPrecision(3))} ${unit[1]}`;

/** @type {(count: number) => string} */
const formatCount = count => count.toLocaleString("en-US");

/** @type {(time: number | string) => string} */
const formatTime = time => new Date(time).toISOString().slice(11, 19);

/** @type {(id: string, ...children: (Node | string)[]) => void} */
const setChildren = (id, ...children) => document.getElementById(id)?.replaceChildren(...children);

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(text);
  return shape;
}

/** @type {(severity: string, text: string) => HTMLElement} */
const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);

/** @type {(status: SiteStatus, site: string) => string} */
function getSeriesClass(status, site) {
  const index = status.sinks.findIndex(sink => sink.name === site);
  return `series-${Math.max(0, index) % SERIES_COLOR_COUNT}`;
}

/** @type {(className: string, title: string, badge: Node, headline: string[], rows: string[][]) => HTMLElement} */
function createCard(className, title, badge, [value, unit], rows) {
  return createElement("article", `panel card ${className}`,
      createElement("div", "card-title", createElement("h2", "", title), badge),
      createElement("p", "headline", value, createElement("span", "note", unit)),
      createElement("dl", "", ...rows.flatMap(
          ([name, text]) => [createElement("dt", "", name), createElement("dd", "", text)])));
}

/** @type {(status: SiteStatus) => string[][]} */
const describeSite = status => [
  ["Nodes up", `${status.nodes.filter(node => node.reachable).length} of ${status.nodes.length}`],
  ["Partitions available",
    `${status.partition_count - status.unavailable_partitions.length} of ${status.partition_count}`],
];

/** @type {(status: SiteStatus) => HTMLElement} */
function createSourceCard(status) {
  if (status.role !== "source") {
    const linked = status.nodes.some(
        node => node.links?.some(link => link.site === status.source && link.connected));
    return createCard("neutral", `${status.source} · source`,
        linked ? createBadge("ok", "link up") : createBadge("error", "link down"),
        [`Epoch ${status.epoch}`, "as known to this site"], []);
  }
  return createCard("neutral", `${status.site} · source`,
      status.accepting_writes ? createBadge("ok", "accepting writes") : createBadge("error", "refusing writes"),
      [formatCount(status.key_count), "keys"], [...describeSite(status), ["Epoch", String(status.epoch)]]);
}

/** @type {(status: SiteStatus, name: string, sink: Progress, rows: string[][]) => HTMLElement} */
function createSinkCard(status, name, sink, rows) {
  const known = Date.parse(sink.complete_through) > 0;
  const card = createCard(getSeriesClass(status, name), `${name} · sink`,
      createBadge(SEVERITIES.get(sink.state) ?? "error", sink.state),
      [known ? formatQuantity(sink.lag_seconds, SECONDS) : "unknown", "lag"],
      [["Complete through", known ? `${sink.complete_through.slice(0, 19).replace("T", " ")} UTC` : "unknown"],
        ...rows,
        ...(sink.catch_up_seconds ? [["Current in about", formatQuantity(sink.catch_up_seconds, SECONDS)]] : [])]);
  if (sink.state === "fullsync") {
    const bar = createElement("progress", "");
    bar.setAttribute("value", String(sink.fullsync_progress));
    bar.setAttribute("aria-label", "Fullsync progress");
    card.append(bar, createElement("p", "note", `Fullsync: ${Math.floor(sink.fullsync_progress * 100)}% of the key space is current`));
  } else if (sink.cause) {
    card.append(createElement("p", "note", sink.cause));
  }
  return card;
}

/** @type {(status: SiteStatus) => void} */
function renderSites(status) {
  const sinkCards = status.role === "source"
    ? status.sinks.map(sink => createSinkCard(status, sink.name, sink, [
      ["Pending writes", formatCount(sink.pending_writes ?? 0)],
      ["Queue", formatQuantity(sink.queue_bytes ?? 0, BYTES)]]))
    : [createSinkCard(status, status.site, status,
        [["Keys", formatCount(status.key_count)], ...describeSite(status)])];
  setChildren("sites", createSourceCard(status), ...sinkCards);
}

/** @type {(node: NodeStatus) => HTMLElement} */
function createNodeRow(node) {
  const state = !node.reachable ? createBadge("error", "down")
    : node.write_failure ? createBadge("error", "cannot write")
    : node.disk_full ? createBadge("error", "disk full")
    : node.recovering_replica_count ? createBadge("warning", "recovering")
    : createBadge("ok", "up");
  const links = (node.links ?? []).map(link => !link.connected
    ? createBadge("error", `${link.site} down`)
    : createBadge(link.saturated ? "warning" : "neutral",
        `${link.site} ${Math.round(link.round_trip_seconds * 1000)} ms${link.saturated ? ", saturated" : ""}`));
  const cells = [node.name, node.zone || "–", node.client_address, state,
    String(node.leader_count ?? "–"), String(node.replica_count ?? "–")];
  return createElement("tr", "", ...cells.map(cell => createElement("td", "", cell)),
      createElement("td", "", ...links));
}

/**
 * Draws one line per site.
 * @type {(id: string, status: SiteStatus, samples: Sample[], getValues: (sample: Sample) => SiteValues, units: Units) => void}
 */
function renderChart(id, status, samples, getValues, units) {
  if (samples.length === 0) {
    return;
  }
  const lastSample = samples[samples.length - 1];
  const spanMillis = Math.max(MIN_CHART_SPAN_MILLIS, lastSample.time_millis - samples[0].time_millis);
  const startMillis = lastSample.time_millis - spanMillis;
  const peak = Math.max(1, ...samples.flatMap(sample => Object.values(getValues(sample))));
  const unit = selectUnit(peak, units);
  const magnitude = unit[0] * 10 ** Math.floor(Math.log10(peak / unit[0]));
  const maximum = magnitude * ([1, 2, 4, 6, 8].find(step => step * magnitude >= peak) ?? 10);
  /** @type {(fraction: number) => number} */
  const getX = fraction => PLOT.left + fraction * (PLOT.right - PLOT.left);
  /** @type {(fraction: number) => number} */
  const getY = fraction => PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
  const axes = [0, 0.25, 0.5, 0.75, 1].flatMap(fraction => [
    createShape("line", {x1: PLOT.left, x2: PLOT.right, y1: getY(fraction), y2: getY(fraction)}),
    createShape("text", {x: PLOT.left - 6, y: getY(fraction) + 4, "text-anchor": "end"},
        formatQuantity(maximum * fraction, units, unit)),
    createShape("text", {x: getX(fraction), y: PLOT.bottom + 18, "text-anchor": "middle"},
        formatTime(startMillis + fraction * spanMillis))]);
  const sites = [...new Set(samples.flatMap(sample => Object.keys(getValues(sample))))];
  const lines = sites.map(site => {
    const points = samples.filter(sample => Object.hasOwn(getValues(sample), site));
    const segments = points.map((sample, index) => {
      const continued = index > 0 && sample.time_millis - points[index - 1].time_millis <= MAX_SAMPLE_GAP_MILLIS;
      const x = getX((sample.time_millis - startMillis) / spanMillis);
      return `${continued ? "L" : "M"}${x.toFixed(1)} ${getY(getValues(sample)[site] / maximum).toFixed(1)}h0`;
    });
    return createShape("path", {class: `line ${getSeriesClass(status, site)}`, d: segments.join("")});
  });
  setChildren(`${id}-chart`, ...axes, ...lines);
  setChildren(`${id}-legend`, ...Object.entries(getValues(lastSample)).map(([site, value]) =>
    createElement("span", getSeriesClass(status, site), `${site} ${formatQuantity(value, units)}`)));
}

/** @type {(status: SiteStatus, samples: Sample[]) => void} */
function renderPage(status, samples) {
  const source = status.role === "source";
  const unavailableCount = status.unavailable_partitions.length;
  document.title = `${status.site} · Headwater`;
  setChildren("site", status.site);
  setChildren("summary", `${status.role} · epoch ${status.epoch} · updated ${formatTime(Date.now())} UTC`);
  setChildren("alerts", ...(unavailableCount === 0 ? [] : [createElement("p", "error",
      `${unavailableCount} of ${status.partition_count} partitions have no leader that answers.`)]),
    ...status.outages.map(outage =>
      createElement("p", "error", `${outage.partitions.length} partitions: ${outage.cause}.`)));
  renderSites(status);
  setChildren("nodes", ...status.nodes.map(createNodeRow));
  setChildren("link-title", source ? "Link use, sent" : "Link use, received");
  renderChart("lag", status, samples, sample => sample.lag_seconds, SECONDS);
  renderChart("link", status, samples, sample => source ? sample.sent_bits_per_second
    : Object.fromEntries(Object.entries(sample.received_bits_per_second).filter(([site]) => site === status.source)),
  BIT_RATES);
}

/** @type {(path: string) => Promise<any>} */
async function fetchJson(path) {
  // Unlike a relative URL, location.origin never holds credentials, which fetch rejects.
  const response = await fetch(location.origin + path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  if (!response.ok) {
    throw new Error(`${path} returned HTTP status ${response.status}`);
  }
  return response.json();
}

/** @type {() => Promise<void>} */
async function refreshPage() {
  try {
    const [status, history] = await Promise.all([fetchJson("/v1/status"), fetchJson("/v1/history")]);
    renderPage(status, history.samples);
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    setChildren("alerts", createElement("p", "error",
        `This node does not answer, so the figures are outdated. Open another node of the site. (${error})`));
  }
  setTimeout(refreshPage, REFRESH_PERIOD_MILLIS);
}

refreshPage();
