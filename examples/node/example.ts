// Uses Cutline from Node.js: a conditional put, a counter, a lock, a scan and a watch. Start `cutline dev`, and then:
//
//   cutline proxy --listen unix:/tmp/cutline.sock &
//   npm ci && npm run build && npm start -- unix:/tmp/cutline.sock
import { Client, CutlineError } from "./cutline";

/** Returns false if key exists. */
async function putIfAbsent(store: Client, key: string, value: string): Promise<boolean> {
  try {
    await store.put(key, value, { ifRevision: "0" });
    return true;
  } catch (error) {
    if (error instanceof CutlineError && error.code === "ERROR_CODE_CONDITION_FAILED") return false;
    throw error;
  }
}

async function runExample(store: Client): Promise<void> {
  console.log(`first put: ${await putIfAbsent(store, "example/owner", "acme")}`);
  console.log(`second put: ${await putIfAbsent(store, "example/owner", "globex")}`);
  console.log(`owner: ${(await store.get("example/owner"))?.value}`);
  const { revision } = await store.increment("example/vms");

  // A fenced write fails if another client has acquired the lock meanwhile.
  const lock = await store.acquireLock("example-lock");
  try {
    await store.put("example/host", "host-3", { fence: lock.token });
  } finally {
    await lock.release();
  }

  // A scan as of a revision and a watch from it have each write once.
  for await (const row of store.scan("example/", revision)) {
    console.log(`scanned: ${row.key} = ${row.value}`);
  }
  for await (const change of store.watch("example/", revision)) {
    console.log(`watched: ${change.key} = ${change.value}`);
    break;
  }
}

const store = new Client(process.argv[2] ?? "unix:/tmp/cutline.sock");
runExample(store).finally(() => store.close());
