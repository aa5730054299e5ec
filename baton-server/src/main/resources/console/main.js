// Polls this server's API and redraws the page. It sends only GET requests.
import {createElement, formatCount, formatMillis, formatTime, replaceContent} from './dom.js';
import {createPlot} from './plot.js';
import * as views from './views.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const MAX_SAMPLE_COUNT = 300;

/** The history is read from the role store, so it is reloaded only this often unless the roles change. */
const HISTORY_INTERVAL_MILLIS = 30_000;

const samples = [];
let previousStatus = null;
let updatedText = 'Never updated';

async function fetchJson(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  const body = await response.json();
  if (!response.ok) {
    throw new Error(`${body.error}: ${body.message}`);
  }
  return body;
}

/** Returns how far a cluster's stream has advanced, or null unless the same partitions reported both times. */
function countNewPositions(previous, current) {
  const comparable = current.length > 0 && current.length === previous.length
    && current.every(({partition}, index) => partition === previous[index].partition);
  return comparable
    ? current.reduce((sum, {position}, index) => sum + Math.max(0, position - previous[index].position), 0)
    : null;
}

function recordSample(status) {
  const time = performance.now();
  const rates = new Map();
  for (const [name, cluster] of Object.entries(status.clusters)) {
    const count = countNewPositions(previousStatus?.clusters[name]?.partitions ?? [], cluster.partitions);
    rates.set(name, count == null ? null : count * 1000 / (time - samples.at(-1).time));
  }
  previousStatus = status;
  if (samples.push({time, rates, epoch: status.epoch, lagMillis: status.lagMillis}) > MAX_SAMPLE_COUNT) {
    samples.shift();
  }
}

function renderStatus(status) {
  document.title = `${status.pairName} · BatonDB`;
  replaceContent('pair', status.pairName);
  replaceContent('summary', ...views.createSummary(status));
  replaceContent('blockers', ...views.createBlockers(status));
  replaceContent('clusters', ...views.createClusters(status));
  replaceContent('partitions', ...views.createPartitions(status));
  replaceContent('producers', ...views.createProducers(status));
  const rates = Object.keys(status.clusters).map(name => ({name, getValue: sample => sample.rates.get(name)}));
  replaceContent('throughput', ...createPlot(samples, rates, formatCount));
  replaceContent('lag', ...createPlot(samples, [{name: 'lag', getValue: sample => sample.lagMillis}], formatMillis));
}

async function refreshStatus() {
  try {
    const status = await fetchJson('v1/status');
    recordSample(status);
    renderStatus(status);
    updatedText = `Updated ${formatTime(Date.now())}`;
    replaceContent('error');
  } catch (error) {
    replaceContent('error', `This page is out of date: cannot read the status from ${location.host} (${error.message}). Try another server.`);
  }
  replaceContent('updated', `${updatedText} from ${location.host}`);
  document.querySelector('main').classList.toggle('stale', !document.getElementById('error').hidden);
}

/** Returns a function that reloads the document `v1/{id}` into the element `id` when it may have changed. */
function createRefresher(id, createView) {
  let loadedKey = null;
  let loadedAt = 0;
  return async () => {
    const key = JSON.stringify([previousStatus?.epoch, previousStatus?.transition?.id, previousStatus?.openLossEpochs]);
    if (key === loadedKey && performance.now() - loadedAt < HISTORY_INTERVAL_MILLIS) {
      return;
    }
    try {
      replaceContent(id, createView(await fetchJson(`v1/${id}`)));
      loadedKey = key;
      loadedAt = performance.now();
    } catch (error) {
      replaceContent(id, createElement('p', 'muted', `Not available: ${error.message}`));
    }
  };
}

async function pollForever(refresh) {
  await refresh();
  setTimeout(pollForever, POLL_INTERVAL_MILLIS, refresh);
}

pollForever(refreshStatus);
pollForever(createRefresher('history', views.createHistory));
pollForever(createRefresher('loss-reports', views.createLossReports));
