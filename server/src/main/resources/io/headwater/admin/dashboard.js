// @ts-check
// The requests of the page. The server joins all its scripts into one module, with this one last.

/**
 * @typedef {{start_millis: number, next_index: number, samples: Sample[]}} SampleHistory
 * @typedef {{source: boolean, state: string, version?: string, checksum?: string, record_bytes: number,
 *   complete_position: string, expires_at?: string, serving: boolean}} KeyVersion
 * @typedef {{site: string, key?: KeyVersion}} KeyEntry
 */

const REFRESH_PERIOD_MILLIS = 1000;
const REFRESH_TIMEOUT_MILLIS = 3000;
const LOOKUP_TIMEOUT_MILLIS = 20000;
/** Key.MAX_BYTES. The server closes the connection of a far larger request before it has been sent. */
const MAX_KEY_BYTES = 64 << 10;
const HOT_KEY_PERIOD_MILLIS = 5000;
const HOT_KEY_COUNT = 10;
const MAX_SAMPLE_COUNT = 900;

/** @type {SampleHistory} */
let sampleHistory = {start_millis: 0, next_index: 0, samples: []};
/** @type {{status: SiteStatus, time: string} | undefined} */
let lastRefresh;
let lookupCount = 0;

/** A response with an error status. Its message continues a sentence whose subject is the node. */
class RefusalError extends Error {}

/** @type {(path: string, options?: RequestInit) => Promise<any>} */
async function fetchJson(path, options = {signal: AbortSignal.timeout(REFRESH_TIMEOUT_MILLIS)}) {
  // Unlike a relative URL, location.origin never holds credentials, which fetch rejects.
  const response = await fetch(location.origin + path, options);
  if (response.status === 401) {
    throw new RefusalError("refuses the user name or password. Reload the page to sign in again");
  }
  if (!response.ok) {
    const {error} = await response.json().catch(() => ({error: `HTTP status ${response.status}`}));
    throw new RefusalError(`refuses the request: ${error}`);
  }
  return response.json();
}

/** @type {(subject: string, error: unknown) => string} */
const describeFailure = (subject, error) =>
  `${subject} ${error instanceof RefusalError ? error.message : "does not answer"}.`;

/** @type {() => Promise<SampleHistory>} */
async function fetchHistory() {
  /** @type {SampleHistory} */
  const update = await fetchJson(`/v1/history?from=${sampleHistory.next_index}`);
  const restarted = sampleHistory.next_index > 0 && update.start_millis !== sampleHistory.start_millis;
  return restarted ? fetchJson("/v1/history")
    : {...update, samples: [...sampleHistory.samples, ...update.samples].slice(-MAX_SAMPLE_COUNT)};
}

/** @type {(status: SiteStatus) => void} */
function renderPage(status) {
  lastRefresh = {status, time: formatTime(Date.now())};
  document.title = `${status.node} · Headwater`;
  setChildren("site", status.site);
  setChildren("summary", `${status.role} · epoch ${status.epoch} · as seen by ${status.node}`, ` at ${lastRefresh.time} UTC`);
  renderAlerts(status);
  renderSites(status);
  renderNodes(status, false);
  renderCharts(status, sampleHistory.samples);
  document.body.className = "";
}

/** @type {(error: unknown) => void} */
function renderFailure(error) {
  document.body.className = "stale";
  if (!lastRefresh) {
    setChildren("alerts", createElement("p", "error", describeFailure("This node", error)));
    return;
  }
  const {status, time} = lastRefresh;
  renderNodes(status, true);
  setChildren("alerts", createElement("p", "error",
      describeFailure(`${status.node}, which serves this page,`, error), ` The figures are from ${time} UTC.`,
      ...suggestOtherNodes(status)));
}

/** @type {() => Promise<void>} */
async function refreshPage() {
  try {
    const [status, nextHistory] = await Promise.all([fetchJson("/v1/status"), fetchHistory()]);
    sampleHistory = nextHistory;
    renderPage(status);
  } catch (error) {
    renderFailure(error);
  }
  setTimeout(refreshPage, REFRESH_PERIOD_MILLIS);
}

/** @type {() => Promise<void>} */
async function refreshHotKeys() {
  try {
    /** @type {{keys: {key: string, requests_per_second: number}[]}} */
    const {keys} = await fetchJson("/v1/hot-keys");
    setChildren("hot-keys", keys.length === 0 ? createElement("p", "note", "No requests in the last 5 s.")
      : createElement("table", "", createRow("th", ["Requests/s", "Key"]), ...keys.slice(0, HOT_KEY_COUNT)
          .map(({key, requests_per_second: rate}) => createRow("td", [formatCount(Math.ceil(rate)), key]))));
  } catch (error) {
    setChildren("hot-keys", createElement("p", "note", describeFailure("This node", error)));
  }
  setTimeout(refreshHotKeys, HOT_KEY_PERIOD_MILLIS);
}

/** @type {(site: string) => boolean} */
function isBehindFullLink(site) {
  const status = lastRefresh?.status;
  return status !== undefined && (status.lag_cause === "link_full"
      || listLinks(status).some(link => link.site === site && link.connected && link.saturated));
}

/**
 * A tombstone equals an absent key, as in the command "key".
 * @type {(sites: KeyEntry[]) => HTMLElement[]}
 */
function createEqualityBadge(sites) {
  const records = new Set(sites.flatMap(({key}) => key ? [key.checksum ? `${key.checksum} ${key.version}` : ""] : []));
  return records.size > 1 ? [createBadge("warning", "sites differ")]
    : sites.every(({key}) => key) ? [createBadge("ok", "equal at all sites")] : [];
}

/** @type {(site: string) => HTMLElement} */
const createSilenceBadge = site =>
  lastRefresh?.status.reaches_majority === false ? createBadge("neutral", "unknown; this node cannot reach most of its peers")
  : isBehindFullLink(site) ? createBadge("warning", "no answer; the link is full")
  : createBadge("error", "no answer");

/** @type {(entry: KeyEntry) => HTMLElement} */
const createVersionRow = ({site, key}) => createRow("td", !key
  ? [site, "–", createSilenceBadge(site)]
  : [site, key.source ? "source" : "sink", key.serving ? key.state : `${key.state}, not served`, key.version,
    key.checksum, key.record_bytes, key.complete_position, key.expires_at].map(value => String(value ?? "–")));

/**
 * Decodes the escapes of the busiest keys, which stand for a backslash or a byte outside printable ASCII.
 * @type {(key: string) => number[]}
 */
const parseKey = key => key.split(/\\x(5c|7f|[0189a-f][0-9a-f])/).flatMap((part, index) =>
  index % 2 === 1 ? [parseInt(part, 16)] : [...new TextEncoder().encode(part)]);

/** @type {(key: string) => Promise<HTMLElement[]>} */
async function fetchKeyResult(key) {
  const keyBytes = parseKey(key);
  if (keyBytes.length > MAX_KEY_BYTES) {
    return [createElement("p", "note",
        `The key has ${formatCount(keyBytes.length)} bytes; the limit is ${formatCount(MAX_KEY_BYTES)}.`)];
  }
  try {
    const keyBase64 = btoa(Array.from(keyBytes, byte => String.fromCharCode(byte)).join(""));
    /** @type {{sites: KeyEntry[]}} */
    const {sites} = await fetchJson("/v1/key/sites",
        {method: "POST", body: JSON.stringify({key_base64: keyBase64}), signal: AbortSignal.timeout(LOOKUP_TIMEOUT_MILLIS)});
    return [createElement("p", "note", `${key} at ${formatTime(Date.now())} UTC `, ...createEqualityBadge(sites)),
      createElement("table", "",
          createRow("th", ["Site", "Role", "State", "Version", "Checksum", "Bytes", "Complete position", "Expires"]),
          ...sites.map(createVersionRow))];
  } catch (error) {
    return [createElement("p", "note", describeFailure("This node", error))];
  }
}

/** @type {(event: Event) => Promise<void>} */
async function lookUpKey(event) {
  event.preventDefault();
  const key = /** @type {HTMLInputElement} */ (getElement("key")).value;
  const lookupNumber = ++lookupCount;
  setChildren("key-result", createElement("p", "note", `Looking up ${key}…`));
  const result = await fetchKeyResult(key);
  // Replies can arrive out of order.
  if (lookupNumber === lookupCount) {
    setChildren("key-result", ...result);
    getElement("key-result").scrollIntoView({block: "nearest"});
  }
}

getElement("key-form").addEventListener("submit", lookUpKey);
refreshPage();
refreshHotKeys();
