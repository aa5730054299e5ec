// Turns the API's documents into elements.
import {createBadge, createElement, createTable, formatBytes, formatCount, formatMillis, formatTime} from './dom.js';

const ROLE_TONES = {Active: 'good', Standby: 'info', ActiveToStandby: 'warning', StandbyToActive: 'warning', Offline: 'bad'};
const OUTCOMES = {completed: ['good', 'completed'], rolledBack: ['warning', 'rolled back'], notStarted: ['neutral', 'not started'],
  replaced: ['warning', 'replaced']};
const VERDICTS = {ready: ['good', 'ready'], atRisk: ['warning', 'at risk'], blocked: ['warning', 'blocked'], unknown: ['neutral', 'unknown']};
const WRITE_VERDICTS = {...VERDICTS, ready: ['good', 'accepted'], blocked: ['bad', 'interrupted']};
const HIGH_LAG_MILLIS = 5000;

function findCluster(status, ...roles) {
  return Object.entries(status.clusters).find(([, cluster]) => roles.includes(cluster.role)) ?? [];
}

function isPaired(status) {
  return Object.keys(status.clusters).length > 1;
}

function getLagTone(lagMillis) {
  return lagMillis != null && lagMillis < HIGH_LAG_MILLIS ? 'good' : 'warning';
}

function describeTransition({kind, target, forced}) {
  return `${kind} ${kind === 'switchover' || kind === 'failover' ? 'to' : 'of'} ${target}${forced ? ' (forced)' : ''}`;
}

export function createSummary(status) {
  const createTile = (label, tone, value) =>
    createElement('section', tone, createElement('small', '', label), createElement('strong', '', value));
  const createReadiness = (label, verdict) => {
    if (status.transition?.kind === label.toLowerCase()) {
      return createTile(label, 'info', 'running');
    }
    return createTile(label, ...VERDICTS[verdict]);
  };
  const tiles = [
    createTile('Active', '', findCluster(status, 'Active')[0] ?? 'none'),
    createTile('Epoch', '', status.epoch),
    createTile('Writes', ...WRITE_VERDICTS[status.readiness.writes]),
  ];
  return !isPaired(status) ? tiles : [
    ...tiles,
    createTile('Lag', getLagTone(status.lagMillis), formatMillis(status.lagMillis)),
    createReadiness('Switchover', status.readiness.switchover),
    createReadiness('Failover', status.readiness.failover),
  ];
}

function describeProblem({kind, cluster, server, partition, message}) {
  const scope = Object.entries({cluster, server, partition}).filter(([, value]) => value != null);
  return `${kind} (${scope.map(entry => entry.join('=')).join(', ')}): ${message}`;
}

export function createBlockers(status) {
  const {transition, readiness} = status;
  const roleBlockers = isPaired(status) ? [...readiness.failoverWarnings, ...status.switchoverBlockers, ...status.failoverBlockers] : [];
  const blockers = [...new Set([...status.problems.map(describeProblem), ...readiness.writeBlockers, ...roleBlockers])];
  const list = createElement('ul', '', ...blockers.map(blocker => createElement('li', '', blocker)));
  if (transition) {
    return [
      createElement('h2', '', `In progress: ${describeTransition(transition)}`),
      `Requested by ${transition.requestedBy} at ${formatTime(transition.requestedAtMillis)}`,
      list,
    ];
  }
  return blockers.length === 0 ? [] : [createElement('h2', '', 'Problems and blockers'), list];
}

function createServerRow(server) {
  if (!server.reachable) {
    return [server.name, createBadge('bad', 'unreachable'), '', '', '', ''];
  }
  return [
    createElement('span', '', server.name, createElement('small', '', server.controller ? ' controller' : '')),
    server.ready ? createBadge('good', 'ready') : createBadge('warning', 'catching up'),
    server.leaderCount,
    server.epoch,
    server.hasLease ? 'valid' : createBadge('bad', 'none'),
    server.roleStoreConnected ? 'connected' : createBadge('warning', 'unreachable'),
  ];
}

export function createClusters(status) {
  return Object.entries(status.clusters).map(([name, cluster]) => createElement('section', '',
    createElement('h2', '', name, createBadge(ROLE_TONES[cluster.role], cluster.role)),
    createTable(['Server', 'State', 'Leaders', 'Epoch', 'Lease', 'Role store'], cluster.servers.map(createServerRow))));
}

/** Returns the tone, state and detail of a partition. `source` and `target` are its status in the two clusters. */
function describePartition(status, source, target) {
  if (status.transition?.kind === 'switchover' && target?.fenced && target.epoch === status.epoch) {
    return ['good', 'drained', `at ${formatCount(target.position)}`];
  }
  if (!source) {
    return status.writable == null ? ['neutral', 'unknown', 'no report'] : ['bad', 'no leader', 'no report'];
  }
  const error = source.error ?? target?.error;
  if (error) {
    return ['bad', 'stalled', error];
  }
  if (!isPaired(status)) {
    return ['good', source.leader, `at ${formatCount(source.position)}`];
  }
  const backlog = source.lagBytes == null ? 'backlog unknown' : `${formatBytes(source.lagBytes)} behind`;
  if (source.awaitsSnapshot) {
    return ['warning', 'snapshot', backlog];
  }
  if (status.transition?.kind === 'switchover') {
    return source.fenced ? ['warning', 'draining', backlog] : ['info', 'catching up', backlog];
  }
  return [getLagTone(source.lagMillis), formatMillis(source.lagMillis), backlog];
}

export function createPartitions(status) {
  const [, owner] = findCluster(status, 'Active', 'ActiveToStandby', 'StandbyToActive');
  const [sources, targets] = [owner, Object.values(status.clusters).find(cluster => cluster !== owner)]
    .map(cluster => new Map(cluster?.partitions.map(partition => [partition.partition, partition])));
  const states = Array.from({length: Math.max(-1, ...sources.keys(), ...targets.keys()) + 1},
    (_, index) => describePartition(status, sources.get(index), targets.get(index)));
  const subtitle = status.transition?.kind === 'switchover'
    ? `${states.filter(([, state]) => state === 'drained').length} of ${states.length} drained`
    : isPaired(status) ? 'lag of the Standby' : 'leader and position';
  return [
    createElement('h2', '', 'Partitions', createElement('small', '', subtitle)),
    createElement('div', 'partitions', ...states.map(([tone, state, detail], index) =>
      createElement('div', `partition ${tone}`,
        createElement('span', '', index), createElement('b', '', state), createElement('small', '', detail)))),
  ];
}

export function createProducers({loads, links}) {
  const describeBacklog = positions => positions == null ? 'backlog unknown' : `${formatCount(positions)} positions behind`;
  const rows = [
    ...loads.map(load => ['load', load.loadId, `open since ${formatTime(load.openedAtMillis)}`, '']),
    ...links.map(link => ['link', link.name, link.paused ? 'paused' : describeBacklog(link.pendingPositions), link.errors.join('; ')]),
  ];
  return rows.length === 0 ? [] : [createElement('h2', '', 'Loads and links'), createTable(['Kind', 'Name', 'State', 'Errors'], rows)];
}

export function createHistory({changes}) {
  if (changes.length === 0) {
    return createElement('p', 'muted', 'The role store has no record of a role change.');
  }
  return createTable(['Finished', 'Change', 'By', 'Outcome', 'Epoch', 'Pause', 'Reason'], changes.map(change => [
    formatTime(change.finishedAtMillis),
    describeTransition(change.request),
    change.request.requestedBy,
    createBadge(...OUTCOMES[change.outcome]),
    change.epoch,
    change.pauseMillis > 0 ? formatMillis(change.pauseMillis) : '',
    change.reason,
  ]));
}

function describeLostRows(report) {
  if (!report.final) {
    return `unknown until ${report.cluster} returns`;
  }
  const counts = report.counts.map(count => `${formatCount(count.rowCount)} ${count.path} in table ${count.tableId}`);
  return formatCount(report.lostRowCount) + (counts.length > 0 ? ` (${counts.join(', ')})` : '');
}

export function createLossReports({reports}) {
  if (reports.length === 0) {
    return createElement('p', 'muted', 'None. Only a forced failover can lose acknowledged writes.');
  }
  return createTable(['Epoch', 'Old Active', 'State', 'Earliest cut', 'Lost rows'], reports.map(report => [
    report.epoch,
    report.cluster,
    !report.final ? createBadge('warning', 'not final')
      : report.exportComplete ? createBadge('neutral', 'final') : createBadge('bad', 'final, export incomplete'),
    formatTime(Math.min(...report.partitions.filter(range => range.cutPosition <= Number.MAX_SAFE_INTEGER).map(range => range.cutTimeMillis))),
    describeLostRows(report),
  ]));
}
