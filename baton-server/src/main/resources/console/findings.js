// Derives what is wrong, what that risks and what corrects it from the status and the performance.
import {createElement, createFoldedView, formatMillis} from './dom.js';
import {findCluster, getLagTone, isPaired} from './views.js';

/** For each kind of problem: its tone, its title and its risk. The remedy is in the problem's message. */
const PROBLEM_KINDS = {
  APPLY_STALLED: ['bad', 'A leader applies nothing', 'Writes to its partitions wait.'],
  AUTOMATIC_FAILOVER_BLOCKED: ['warning', 'Automatic failover would not start', 'An outage of the Active would last until an operator fails over.'],
  CERTIFICATE_EXPIRED: ['bad', 'A certificate has expired', 'The server drops out as its connections close.'],
  CLOCK_OFFSET: ['warning', 'A clock is wrong', 'The server leads no partition, so the others carry its load.'],
  COPY_LACKS_SPACE: ['warning', 'A replica does not fit on its disk', 'The partition has less redundancy until it does.'],
  DAMAGED_REPLICA: ['warning', 'A replica is damaged', 'Without an intact replica, the partition refuses reads and writes.'],
  DAMAGED_STANDBY: ['bad', 'The Standby is damaged', 'No switchover completes, and a failover would leave partitions unreadable.'],
  DISK_FULL: ['bad', 'A disk is full', 'Every partition with a replica on it refuses writes.'],
  FUTURE_INBOUND_VERSION: ['warning', 'An inbound link has rows from the future', 'The link delivers no further rows.'],
  FUTURE_STREAM_TIME: ['warning', 'A partition is ahead of the time', 'Bulk and inbound rows lose against older application writes.'],
  LINKED_CLUSTER_BEHIND: ['warning', 'A linked cluster has an older release', 'The upgrade cannot be finalized.'],
  BACKUP_FAILING: ['warning', 'The backup is failing', 'Recent writes may not be restorable, and the logs grow up to their budget.'],
  BACKUP_BEHIND: ['warning', 'The backup is behind', 'Recent writes cannot be restored.'],
  NO_LEASE: ['bad', 'A leader has no lease', 'Its partitions refuse writes and strong reads.'],
  NO_QUORUM: ['bad', 'Partitions have no quorum', 'In the Active they refuse writes; in the Standby they block a switchover and a failover.'],
  OLD_EXPORT: ['warning', 'Lost rows have outlived the erasure bound', 'They may hold values that have been deleted since.'],
  POSSIBLE_LOSS: ['bad', 'Writes may have been lost', 'Applications do not see those writes until they are replayed.'],
  ROLE_RECORD_CONFLICT: ['bad', 'Servers disagree about the roles', 'Writes stop if the role store becomes unreachable.'],
  ROLE_STORE_CONFLICT: ['bad', 'The role store disagrees with a server', 'No switchover can run, and a failover is at risk.'],
  ROLE_STORE_MEMBER_UNREACHABLE: ['warning', 'A role store member is unreachable', 'With one more, no role can change.'],
  SATURATED: ['warning', 'A cluster is saturated', 'Writes wait longer, and loads and links fall behind.'],
  SINGLE_VOTER: ['warning', 'Partitions have one voter', 'The loss of that disk loses their copy in this cluster.'],
  SITE_CLOCK_OFFSET: ['warning', 'The clocks of a site are wrong', 'Versions and expiry follow the wrong time if another site fails.'],
  SLOW_SERVER: ['warning', 'A server has passed on its load', 'The other servers have less headroom.'],
  STANDBY_NOT_RECEIVING: ['bad', 'The Standby receives nothing', 'A failover would lose every write since it stopped.'],
  STREAM_FORK: ['bad', 'The clusters have different records', 'The partitions refuse writes until one copy is chosen.'],
  STREAM_ROLLBACK: ['bad', 'Partitions may lack committed records', 'They refuse writes until that is settled.'],
  UNCONFIRMED_TIME: ['warning', 'No second site confirms the time', 'Expired rows keep their disk space.'],
  UNKNOWN_TIME: ['bad', 'A leader has no agreed time', 'Its partitions refuse writes.'],
  UNTRUSTED_DISK: ['warning', 'A disk may be old or copied', 'Its replicas do not vote, so one more failure can stop their partitions.'],
  ZONE_MAJORITY: ['warning', 'Most voters are in one zone', 'The loss of that zone stops their partitions.'],
};
const VISIBLE_FINDING_COUNT = 5;
const VISIBLE_MESSAGE_COUNT = 2;

function describeProblem({cluster, server, message}) {
  return `${server ?? cluster}: ${message}`;
}

function listProblemFindings({problems}) {
  return [...Map.groupBy(problems, problem => problem.kind)].map(([kind, group]) => {
    const [tone, title, risk] = PROBLEM_KINDS[kind] ?? ['warning', 'A problem', 'docs/troubleshooting.md describes it.'];
    return {tone, title, kind, risk, messages: group.map(describeProblem)};
  });
}

function listClusterFindings(status) {
  return Object.entries(status.clusters).map(([name, {role, servers}]) => {
    if (role === 'Offline') {
      return {tone: 'warning', title: `${name} is Offline`, risk: 'New writes are in one region only.',
        messages: [`Start its servers, and run 'baton rejoin ${name}'.`]};
    }
    const names = servers.filter(server => !server.reachable).map(server => server.name);
    return {tone: 'warning', title: `${names.length} of ${servers.length} servers of ${name} ${names.length === 1 ? 'does' : 'do'} not respond`,
      risk: 'A partition stops once two of its three replicas are gone.',
      messages: names.length === 0 ? [] : [`${names.join(', ')}: check the machine and the network, and start the server. To replace one, add a server and run 'baton node drain ${names[0]}'.`]};
  });
}

function describeSlowServer({name, slowestStage, p99Millis, stalledPercent}) {
  const resource = {fsync: 'its disk', apply: 'its disk', quorum: 'its followers and the network'}[slowestStage] ?? 'its CPU';
  return `${name}: p99 of ${formatMillis(p99Millis)} in stage ${slowestStage}, and stalled for ${stalledPercent}% of the time. `
    + `Check ${resource}. To replace it, add a server and run 'baton node drain ${name}'.`;
}

/** The blockers repeat the messages of problems, which have their own finding. */
function listReadinessFindings(status) {
  const {readiness, problems} = status;
  const listOthers = blockers => blockers.filter(blocker => !problems.some(problem => blocker.includes(problem.message)));
  const writes = {tone: 'bad', title: readiness.writes === 'unknown' ? 'Writes may be interrupted' : 'Writes are interrupted',
    risk: 'A write fails once its deadline has passed, after 30 s by default.', messages: listOthers(readiness.writeBlockers)};
  return !isPaired(status) || findCluster(status, 'Offline').length > 0 ? [writes] : [
    writes,
    {tone: 'warning', title: 'A failover is not ready', risk: 'An outage of the Active could not be bridged at once.',
      messages: listOthers([...readiness.failoverWarnings, ...status.failoverBlockers])},
    {tone: 'warning', title: 'A switchover cannot run', risk: 'Planned maintenance has to wait.', messages: listOthers(status.switchoverBlockers)},
  ];
}

/** Returns the findings, the severe ones first. Each has a `tone`, a `title`, a `risk` and `messages`. */
export function listFindings(status, {servers}) {
  const isLagging = status.lagMillis != null && getLagTone(status.lagMillis) !== 'good';
  return [
    ...listProblemFindings(status),
    ...listClusterFindings(status),
    {tone: 'warning', title: 'Servers are slow', risk: 'Writes wait for them, and a switchover pauses for longer.',
      messages: servers.filter(server => server.slow).map(describeSlowServer)},
    {tone: 'warning', title: 'The Standby is behind', risk: `A failover would lose up to ${formatMillis(status.lagMillis)} of writes.`,
      messages: isLagging ? ['Check the bandwidth between the sites, and the disks of the Standby. Loads can be slowed with --rate.'] : []},
    {tone: 'warning', title: 'A link has stalled', risk: 'Its target lacks the new rows.',
      messages: status.links.flatMap(link => link.errors.map(error => `${link.name}: ${error}`))},
    {tone: 'warning', title: 'A loss report is not final', risk: 'The lost writes are not known yet.',
      messages: status.openLossEpochs.map(epoch => `Start the old Active, and read 'baton loss-report --epoch ${epoch}'.`)},
    ...status.transition ? [] : listReadinessFindings(status),
  ].filter(finding => finding.messages.length > 0).sort((first, second) => (second.tone === 'bad') - (first.tone === 'bad'));
}

function createMessage(message) {
  return createElement('p', '', ...message.split(/'(baton [^']+)'/).map((part, index) => index % 2 === 0 ? part : createElement('code', '', part)));
}

function createFinding({tone, title, kind, risk, messages}) {
  return createElement('div', `finding ${tone}`,
    createElement('h3', '', title, createElement('small', '', kind ? ` ${kind}` : '')),
    createElement('p', '', createElement('b', '', 'Risk: '), risk),
    ...createFoldedView(messages, VISIBLE_MESSAGE_COUNT, part => createElement('div', '', ...part.map(createMessage))));
}

export function createFindings(findings) {
  return findings.length === 0 ? [createElement('div', 'finding good', createElement('h3', '', 'Nothing is wrong'))]
    : createFoldedView(findings, VISIBLE_FINDING_COUNT, part => createElement('div', '', ...part.map(createFinding)));
}
