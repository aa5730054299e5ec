// Usage: writer.js HOST PORT NAME. Writes with the driver's default settings; see DriverWriter.java.
const { Client } = require("cassandra-driver");
const { setTimeout } = require("node:timers/promises");

const WORKER_COUNT = 4;
const INTERVAL_MILLIS = 10;
const INSERT = "INSERT INTO writes (writer, number) VALUES (?, ?)";
const SELECT = "SELECT number FROM writes WHERE writer = ? AND number = ?";

const [host, port, name] = process.argv.slice(2);
const client = new Client({
  contactPoints: [host],
  protocolOptions: { port: Number(port) },
  localDataCenter: "datacenter1",
  keyspace: "drivers",
});
let stopping = false;
process.stdin.on("end", () => (stopping = true)).resume();

async function writeRows(writer) {
  for (let number = 0; !stopping; number++) {
    const execute = (statement) => client.execute(statement, [writer, number], { prepare: true });
    try {
      if (number % 2 === 0) {
        await execute(INSERT);
      } else if (!(await execute(`${INSERT} IF NOT EXISTS`)).wasApplied()) {
        throw new Error("the conditional write was not applied");
      }
      if (number % 8 === 0 && !(await execute(SELECT)).first()) {
        throw new Error("the row is missing");
      }
      console.log(`written ${writer} ${number}`);
    } catch (error) {
      console.log(`failed ${writer} ${number} ${error}`);
    }
    await setTimeout(INTERVAL_MILLIS);
  }
}

async function main() {
  await client.connect();
  if ((await client.metadata.getTable("drivers", "writes")).clusteringKeys[0].name !== "number") {
    console.log("failed to read the schema");
  }
  await Promise.all(Array.from({ length: WORKER_COUNT }, (_, index) => writeRows(`${name}-${index}`)));
  await client.shutdown();
}

main();
