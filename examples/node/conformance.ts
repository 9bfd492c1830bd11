// The program of TestClientConformance. docs/testing.md defines its commands.
import { createInterface } from "node:readline";

import { Client, CutlineError, Lock } from "./cutline";

const store = new Client(process.argv[2], 50_000);
let lock: Lock;

async function writeToken(key: string): Promise<string> {
  try {
    return await store.put(key, lock.token.revision, { fence: lock.token });
  } catch (error) {
    if (error instanceof CutlineError && error.code === "ERROR_CODE_CONDITION_FAILED") return "fenced";
    if (error instanceof CutlineError && error.code === "ERROR_CODE_OUTCOME_UNKNOWN") return "unknown";
    throw error;
  }
}

async function computeBill(): Promise<string> {
  let count = "0";
  let rowCount = 0;
  for await (const row of store.scan("placement/")) {
    rowCount++;
    if (String(row.key) === "placement/count") count = String(row.value);
  }
  return `${count} ${rowCount}`;
}

async function runCommand(verb: string, argument: string): Promise<string> {
  switch (verb) {
    case "increment":
      return (await store.increment(argument)).value;
    case "place": {
      const { results, revision } = await store.runTransaction({
        success: [{ increment: { key: Buffer.from("placement/count"), delta: 1 } }, { put: { key: Buffer.from(`placement/vm/${argument}`) } }],
      });
      return `${results[0].counter} ${revision}`;
    }
    case "bill":
      return computeBill();
    case "watch":
      for await (const change of store.watch("placement/", "0")) console.log(`${change.key} ${change.revision}`);
      throw new Error("the watch has ended");
    case "lock":
      lock = await store.acquireLock(argument, 2_000);
      return lock.token.revision;
    case "write":
      return writeToken(argument);
    case "unlock":
      await lock.release();
      return "unlocked";
  }
  throw new Error(`unknown command ${verb}`);
}

async function runCommands(): Promise<void> {
  for await (const line of createInterface({ input: process.stdin })) {
    const [verb, argument] = line.split(" ");
    console.log(await runCommand(verb, argument));
  }
}

runCommands().finally(() => store.close());
