// @ts-check
// The charts of /v1/history.

/**
 * @typedef {Record<string, number>} SiteValues
 * @typedef {{time_millis: number, lag_seconds: SiteValues, sent_bits_per_second: SiteValues,
 *   received_bits_per_second: SiteValues}} Sample
 */

/** A chart's line is interrupted where samples are further apart. */
const MAX_SAMPLE_GAP_MILLIS = 10000;
const MIN_CHART_SPAN_MILLIS = 60000;
/** In CSS pixels, so that labels have the same size at any width. */
const PLOT = {left: 76, rightMargin: 30, top: 10, bottom: 196, minTimeLabelSpacing: 70};

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  shape.append(text);
  return setAttributes(shape, attributes);
}

/**
 * Draws one line per site. Each is narrower than those below it, so equal values hide none.
 * @type {(id: string, status: SiteStatus, samples: Sample[], getValues: (sample: Sample) => SiteValues, units: Units) => void}
 */
function renderChart(id, status, samples, getValues, units) {
  const sites = [...new Set(samples.flatMap(sample => Object.keys(getValues(sample))))].sort();
  const lastSample = samples[samples.length - 1];
  setChildren(`${id}-legend`, ...sites.map(site => createElement("span", getSeriesClass(status, site),
      Object.hasOwn(getValues(lastSample), site) ? `${site} ${formatQuantity(getValues(lastSample)[site], units)}` : site)));
  if (sites.length === 0) {
    setChildren(`${id}-chart`, createShape("text", {x: "50%", y: "50%", "text-anchor": "middle"}, "No samples yet"));
    return;
  }
  const spanMillis = Math.max(MIN_CHART_SPAN_MILLIS, lastSample.time_millis - samples[0].time_millis);
  // A node refreshes its status with a period of 100 ms per node of the site.
  const maxGapMillis = Math.max(MAX_SAMPLE_GAP_MILLIS, 250 * status.nodes.length);
  const startMillis = lastSample.time_millis - spanMillis;
  const peak = Math.max(units[units.length - 1][0], ...samples.flatMap(sample => Object.values(getValues(sample))));
  const [factor] = selectUnit(peak, units);
  const magnitude = factor * 10 ** Math.floor(Math.log10(peak / factor));
  const maximum = magnitude * ([1, 2, 4, 6, 8].find(step => step * magnitude >= peak) ?? 10);
  const width = getElement(`${id}-chart`).clientWidth - PLOT.left - PLOT.rightMargin;
  /** @type {(fraction: number) => number} */
  const getX = fraction => PLOT.left + fraction * width;
  /** @type {(fraction: number) => number} */
  const getY = fraction => PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
  const quarters = [0, 0.25, 0.5, 0.75, 1];
  const valueAxis = quarters.flatMap(fraction => [
    createShape("line", {x1: getX(0), x2: getX(1), y1: getY(fraction), y2: getY(fraction)}),
    createShape("text", {x: PLOT.left - 6, y: getY(fraction) + 4, "text-anchor": "end"},
        formatQuantity(maximum * fraction, units))]);
  const timeAxis = (width / 4 < PLOT.minTimeLabelSpacing ? [0, 0.5, 1] : quarters).map(fraction =>
    createShape("text", {x: getX(fraction), y: PLOT.bottom + 18, "text-anchor": "middle"},
        formatTime(startMillis + fraction * spanMillis)));
  const lines = sites.map((site, siteIndex) => {
    const points = samples.filter(sample => Object.hasOwn(getValues(sample), site));
    const segments = points.map((sample, index) => {
      const continued = index > 0 && sample.time_millis - points[index - 1].time_millis <= maxGapMillis;
      const x = getX((sample.time_millis - startMillis) / spanMillis);
      return `${continued ? "L" : "M"}${x.toFixed(1)} ${getY(getValues(sample)[site] / maximum).toFixed(1)}h0`;
    });
    return createShape("path", {class: `line ${getSeriesClass(status, site)}`, d: segments.join(""),
      "stroke-width": 1.5 + 3 * (sites.length - 1 - siteIndex) / Math.max(1, sites.length - 1)});
  });
  setChildren(`${id}-chart`, ...valueAxis, ...timeAxis, ...lines);
}

/** @type {(status: SiteStatus, samples: Sample[]) => void} */
function renderCharts(status, samples) {
  const isSource = status.role === "source";
  setChildren("link-title", isSource ? "Link use, sent" : "Link use, received");
  renderChart("lag", status, samples, sample => sample.lag_seconds, SECONDS);
  renderChart("link", status, samples,
      sample => isSource ? sample.sent_bits_per_second : sample.received_bits_per_second, BIT_RATES);
}
