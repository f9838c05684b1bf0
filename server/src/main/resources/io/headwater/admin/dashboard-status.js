// @ts-check
// The alerts, site cards and node table of /v1/status.

/**
 * @typedef {{state: string, cause: string, lag_seconds: number, complete_through: string,
 *   fullsync_progress: number, replay_progress?: number, pending_writes?: number, queue_bytes?: number,
 *   queue_overflow_count?: number,
 *   lag_cause?: string, link_mbps?: number, required_link_mbps?: number, catch_up_seconds?: number,
 *   lost_write_count: number, conflict_count: number, quarantined_key_count: number,
 *   waiting?: {cause: string}}} Progress
 * @typedef {{site: string, connected: boolean, failure?: {kind: string, cause: string},
 *   round_trip_seconds: number, saturated: boolean}} Link
 * @typedef {{name: string, zone: string, client_address: string, admin_address: string,
 *   reachable: boolean, refusal?: string, version?: string, leader_count?: number,
 *   replica_count?: number, recovering_replica_count?: number, disk_full?: boolean,
 *   write_failure?: string, corrupt_file?: boolean, slow_resource?: string, links?: Link[]}} NodeStatus
 * @typedef {{epoch: number, previous_source: string, lossless: boolean, revocable: boolean, complete_through?: string,
 *   loss_window: {start: string, end: string, source_fenced: boolean},
 *    unfenced_removed_sites?: {site: string, start: string}[]}} Promotion
 * @typedef {Progress & {site: string, node: string, reaches_majority: boolean, role: string,
 *   source: string, epoch: number, key_count: number, partition_count: number,
 *   accepting_writes: boolean, draining: boolean, unavailable_partitions: number[],
 *   failure_tolerance: number, max_failure_tolerance: number, partition_failure_tolerances: number[],
 *   loading_partitions: number[], outages: {cause: string, partitions: number[]}[], nodes: NodeStatus[],
 *   sinks: (Progress & {name: string})[], promotion?: Promotion}} SiteStatus
 */

const SERIES_COLOR_COUNT = 4;
const MAX_OUTAGE_ALERT_COUNT = 3;

/** @type {(status: SiteStatus) => Link[]} */
const listLinks = status => status.nodes.flatMap(node => node.links ?? []);

/**
 * A site has the same color in every role and on every page.
 * @type {(status: SiteStatus, site: string) => string}
 */
function getSeriesClass(status, site) {
  const sites = [...new Set([site, status.site, ...listLinks(status).map(link => link.site)])].sort();
  return `series-${sites.indexOf(site) % SERIES_COLOR_COUNT}`;
}

/**
 * A sum over the partitions is wrong unless all of them have reported.
 * @type {(status: SiteStatus, text: string) => string}
 */
const formatSum = (status, text) =>
  status.unavailable_partitions.length > 0 || (status.role === "source" && status.loading_partitions.length > 0)
    ? "unknown" : text;

/** @type {(className: string, title: string, badge: Node, headline: string[], rows: string[][]) => HTMLElement} */
function createCard(className, title, badge, [value, unit], rows) {
  return createElement("article", `panel card ${className}`,
      createElement("div", "card-title", createElement("h2", "", title), badge),
      createElement("p", "headline", value, createElement("span", "note", ` ${unit}`)),
      createElement("dl", "", ...rows.flatMap(
          ([name, text]) => [createElement("dt", "", name), createElement("dd", "", text)])));
}

/** @type {(status: SiteStatus) => string[][]} */
const describeSite = status => [
  ["Nodes reached", `${status.nodes.filter(node => node.reachable).length} of ${status.nodes.length}`],
  ["Partitions reached",
    `${status.partition_count - status.unavailable_partitions.length} of ${status.partition_count}`],
];

/** @type {(status: SiteStatus) => HTMLElement} */
function createSourceCard(status) {
  const className = getSeriesClass(status, status.source);
  if (status.role !== "source") {
    const linked = listLinks(status).some(link => link.site === status.source && link.connected);
    // If this site has all its leaders, the partitions that do not stream are the source's.
    const degraded = status.lag_cause === "partition_unavailable" && status.unavailable_partitions.length === 0;
    return createCard(className, `${status.source} · source`,
        !status.reaches_majority ? createBadge("neutral", "unknown")
        : !linked ? createBadge("error", "not connected")
        : degraded ? createBadge("error", "not streaming") : createBadge("ok", "connected"),
        [`Epoch ${status.epoch}`, "as known to this site"], []);
  }
  const badge = status.accepting_writes ? createBadge("ok", "accepting writes")
    : !status.reaches_majority ? createBadge("neutral", "unknown")
    : status.draining ? createBadge("warning", "switching over")
    : createBadge("error", "refusing writes");
  return createCard(className, `${status.site} · source`, badge,
      [formatSum(status, formatCount(status.key_count)), "keys"],
      [...describeSite(status), ["Epoch", String(status.epoch)]]);
}

/** @type {(status: SiteStatus, sink: Progress) => HTMLElement} */
const createSinkBadge = (status, sink) =>
  sink.state === "streaming" ? (sink.lag_cause ? createBadge("warning", "lagging") : createBadge("ok", sink.state))
  : sink.state === "fullsync" ? createBadge("warning", sink.state)
  : sink.state === "paused" ? createBadge("neutral", sink.state)
  : status.reaches_majority ? createBadge("error", sink.state)
  : createBadge("neutral", "unknown");

/** @type {(label: string, fraction: number, suffix: string) => HTMLElement[]} */
const createProgressBar = (label, fraction, suffix) => [
  setAttributes(createElement("progress", ""), {value: fraction, "aria-label": `${label} progress`}),
  createElement("p", "note", `${label}: ${Math.floor(fraction * 100)}% ${suffix}`),
];

/** @type {(status: SiteStatus, name: string, sink: Progress, rows: string[][]) => HTMLElement} */
function createSinkCard(status, name, sink, rows) {
  const known = Date.parse(sink.complete_through) > 0;
  const card = createCard(getSeriesClass(status, name), `${name} · sink`, createSinkBadge(status, sink),
      [known && status.reaches_majority ? formatQuantity(sink.lag_seconds, SECONDS) : "unknown", "lag"],
      [["Complete through", known ? formatTimestamp(sink.complete_through.replace(/\.\d+/, "")) : "unknown"],
        ...rows,
        ...(sink.lag_cause && status.reaches_majority ? [["Cause of the lag", sink.lag_cause.replaceAll("_", " ")]] : []),
        ...(sink.required_link_mbps ? [
          ["Live writes need", formatQuantity(sink.required_link_mbps * 1e6, BIT_RATES)],
          ["The link delivers", formatQuantity((sink.link_mbps ?? 0) * 1e6, BIT_RATES)]] : []),
        ...(sink.catch_up_seconds ? [["Current in about", formatQuantity(Math.ceil(sink.catch_up_seconds), SECONDS)]] : [])]);
  if (sink.state === "fullsync") {
    card.append(...createProgressBar("Fullsync", sink.fullsync_progress, "of the key space is repaired"));
  } else if (sink.replay_progress !== undefined) {
    card.append(...createProgressBar("Replay", sink.replay_progress, "of the backlog is confirmed"));
  }
  if (sink.waiting) {
    card.append(createElement("p", "note", sink.waiting.cause));
  }
  if (sink.cause && status.reaches_majority && sink.lag_cause !== "fullsync") {
    card.append(createElement("p", "note", sink.cause));
  }
  return card;
}

/** @type {(promotion: Promotion, currentEpoch: number) => HTMLElement} */
function createPromotionCard(promotion, currentEpoch) {
  const title = `${promotion.epoch < currentEpoch ? "Earlier takeover" : "Takeover"} from ${promotion.previous_source} · epoch ${promotion.epoch}`;
  const removedRows = (promotion.unfenced_removed_sites ?? [])
      .map(({site, start}) => [`Writes at removed ${site}`, `may be lost since ${formatTimestamp(start)}`]);
  const revocableNotes = promotion.revocable ? [createElement("p", "note",
      "Revocable: no majority of the sites has promised this epoch, so a promotion by a majority can still undo it.")] : [];
  if (promotion.lossless && !promotion.revocable) {
    return createCard("neutral", title, createBadge("ok", "lossless"), ["0", "writes lost"], removedRows);
  }
  const {start, end, source_fenced: fenced} = promotion.loss_window;
  const card = createCard(fenced && !promotion.revocable ? "neutral" : "warning", title,
      promotion.revocable ? createBadge("warning", "revocable")
      : fenced ? createBadge("neutral", "final") : createBadge("warning", "provisional"),
      [formatQuantity((Date.parse(end) - Date.parse(start)) / 1000, SECONDS), "loss window"],
      [["Start", formatTimestamp(start)], ["End", formatTimestamp(end)],
        ...removedRows]);
  card.append(createElement("p", "note", fenced
      ? "The window is an upper bound. It can include time in which the former source was down."
      : "A site that has not been reached may still accept writes, which extends the window."));
  card.append(...revocableNotes);
  return card;
}

/** @type {(status: SiteStatus) => void} */
function renderSites(status) {
  const sinkCards = status.role === "source"
    ? status.sinks.map(sink => createSinkCard(status, sink.name, sink, [
      ["Pending writes", sink.pending_writes === undefined ? "unknown" : formatCount(sink.pending_writes)],
      ["Queue", formatSum(status, formatQuantity(sink.queue_bytes ?? 0, BYTES))],
      ...(sink.queue_overflow_count ? [["Queue overflows", formatCount(sink.queue_overflow_count)]] : [])]))
    : [createSinkCard(status, status.site, status,
        [["Keys", formatSum(status, formatCount(status.key_count))], ...describeSite(status)])];
  setChildren("sites", createSourceCard(status), ...sinkCards,
      ...(status.promotion ? [createPromotionCard(status.promotion, status.epoch)] : []));
}

/** @type {(node: NodeStatus) => {label: string, alert: string} | undefined} */
const findNodeFault = node =>
  node.refusal ? {label: "refuses", alert: `refuses connections: ${node.refusal}`}
  : !node.reachable ? {label: "unreachable", alert: "does not answer"}
  : node.write_failure ? {label: "cannot write", alert: `cannot apply writes: ${node.write_failure}`}
  : node.disk_full ? {label: "disk full", alert: "has a full disk"}
  : node.corrupt_file ? {label: "corrupt file", alert: "has a corrupt file, and is replacing that replica"}
  : undefined;

/** @type {(node: NodeStatus) => HTMLElement} */
const createNodeLink = node =>
  setAttributes(createElement("a", "", node.name), {href: `${location.protocol}//${node.admin_address}/`});

/** @type {(status: SiteStatus) => (Node | string)[]} */
function suggestOtherNodes(status) {
  const others = status.nodes.filter(node => node.name !== status.node);
  return others.length === 0 ? [] : [" Open another node:", ...others.flatMap(node => [" ", createNodeLink(node)])];
}

/** @type {(link: Link) => HTMLElement} */
const createLinkBadge = link => !link.connected
  ? createBadge("error", `${link.site} ${link.failure?.kind.endsWith("refused") ? "refuses" : "down"}`)
  : createBadge(link.saturated ? "warning" : "neutral",
      `${link.site} ${Math.round(link.round_trip_seconds * 1000)} ms${link.saturated ? ", saturated" : ""}`);

/** @type {(status: SiteStatus, stale: boolean) => void} */
function renderNodes(status, stale) {
  setChildren("nodes", ...status.nodes.map(node => {
    const fault = findNodeFault(node);
    const state = stale || isBeyondView(status, node) ? createBadge("neutral", "unknown")
      : fault ? createBadge("error", fault.label)
      : node.recovering_replica_count ? createBadge("warning", "recovering")
      : node.slow_resource ? createBadge("warning", "degraded")
      : createBadge("ok", "up");
    return createRow("td", [node.name === status.node ? `${node.name} (this node)` : createNodeLink(node), state,
      node.version ?? "–", node.zone || "–", node.client_address, String(node.leader_count ?? "–"),
      String(node.replica_count ?? "–"), createElement("span", "", ...(node.links ?? []).map(createLinkBadge))]);
  }));
}

/**
 * A node in a minority cannot tell whether the others are down or it is cut off.
 * @type {(status: SiteStatus, node: NodeStatus) => boolean}
 */
const isBeyondView = (status, node) => !status.reaches_majority && !node.reachable && !node.refusal;

/** @type {(status: SiteStatus, field: "lost_write_count" | "conflict_count" | "quarantined_key_count",
 *   label: string) => string[]} */
function describeUnresolvedKeys(status, field, label) {
  const ownCount = status.sinks.reduce((count, sink) => count - sink[field], status[field]);
  return [{name: status.site, count: ownCount}, ...status.sinks.map(sink => ({name: sink.name, count: sink[field]}))]
      .filter(site => site.count > 0)
      .map(site => `${site.name} holds ${formatCount(site.count)} ${site.count === 1 ? "key" : "keys"} of unresolved ${label}. Run "headwater lost-writes list" there.`);
}

/**
 * Nodes with the same fault share one line.
 * @type {(status: SiteStatus) => string[]}
 */
function describeNodeFaults(status) {
  const nodesByAlert = Map.groupBy(status.nodes.filter(node => !isBeyondView(status, node)), node => findNodeFault(node)?.alert);
  return [...nodesByAlert].flatMap(([alert, nodes]) => !alert ? []
    : nodes.length === 1 ? [`${nodes[0].name} ${alert}.`]
    : [`Each of these ${nodes.length} nodes ${alert}: ${nodes.map(node => node.name).join(", ")}.`]);
}

/**
 * A cause names the nodes that it waits for, so a large site can have dozens.
 * @type {(status: SiteStatus) => string[]}
 */
function describeOutages(status) {
  const outages = status.outages.toSorted((first, second) => second.partitions.length - first.partitions.length);
  const omittedCount = outages.slice(MAX_OUTAGE_ALERT_COUNT).flatMap(outage => outage.partitions).length;
  const prefix = status.reaches_majority ? "" : `As seen by ${status.node}, `;
  return [
    ...outages.slice(0, MAX_OUTAGE_ALERT_COUNT).map(outage => `${prefix}${outage.partitions.length} partitions: ${outage.cause}.`),
    ...(omittedCount > 0 ? [`${prefix}${omittedCount} more partitions have other causes, which "headwater status" lists.`] : []),
  ];
}

/** @type {(status: SiteStatus) => void} */
function renderAlerts(status) {
  const unavailableCount = status.unavailable_partitions.length;
  const errors = new Set([
    ...(status.reaches_majority && unavailableCount > 0
      ? [`${unavailableCount} of ${status.partition_count} partitions have no leader that answers.`] : []),
    ...describeOutages(status),
    ...describeNodeFaults(status),
    ...listLinks(status).flatMap(link =>
      link.failure?.kind === "handshake_refused" ? [`${link.site} refuses connections: ${link.failure.cause}.`] : []),
  ]);
  const warnings = [
    ...(status.role === "source" && status.waiting ? [`${status.site}: ${status.waiting.cause}.`] : []),
    ...(status.draining ? ["Writes are refused because a switchover is in progress."] : []),
    ...(status.failure_tolerance === 0 && status.max_failure_tolerance > 0
      ? [`${status.partition_failure_tolerances.filter(count => count === 0).length} partitions stop if one more replica fails.`] : []),
    ...status.nodes.flatMap(node => node.slow_resource
      ? [`${node.name} is degraded (slow ${node.slow_resource.replace("_", " ")}), so other nodes lead its partitions.`] : []),
    ...describeUnresolvedKeys(status, "lost_write_count", "lost writes"),
    ...describeUnresolvedKeys(status, "conflict_count", "conflicts"),
    ...describeUnresolvedKeys(status, "quarantined_key_count", "lost writes that reads refuse"),
  ];
  setChildren("alerts",
      ...(status.reaches_majority ? [] : [createElement("p", "error",
          `${status.node} cannot reach most of its peers, so its view may be wrong: either they are down, or the site works without it.`,
          ...suggestOtherNodes(status))]),
      ...[...errors].map(text => createElement("p", "error", text)),
      ...warnings.map(text => createElement("p", "warning", text)));
}
