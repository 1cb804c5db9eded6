import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.PutOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchEvent;
import java.util.Scanner;
import java.util.concurrent.LinkedBlockingQueue;

/** For each line of its input: counts a key up under a lock, checks its reads and its watch, and prints the line. No call is retried. */
public class Rounds {
    static final int PATIENCE_SECONDS = 170, WRITES = 20;

    public static void main(String[] arguments) {
        try (Client client = Client.builder().endpoints(arguments[0]).retryMaxAttempts(0).build()) {
            run(client);
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    static void run(Client client) throws Exception {
        var kv = client.getKVClient();
        var key = bytes("count");
        var events = new LinkedBlockingQueue<WatchEvent>();
        long start = kv.put(key, bytes("0")).get(PATIENCE_SECONDS, SECONDS).getHeader().getRevision(), count = 0;
        var options = WatchOption.builder().withRevision(start + 1).withPrevKV(true).build();
        client.getWatchClient().watch(key, options, response -> events.addAll(response.getEvents()));
        for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
            String line = lines.nextLine();
            long lease = client.getLeaseClient().grant(600).get(PATIENCE_SECONDS, SECONDS).getID();
            client.getLockClient().lock(bytes("lock"), lease).get(PATIENCE_SECONDS, SECONDS);
            for (int write = 0; write < WRITES; write++) {
                ByteSequence before = bytes("" + count), after = bytes("" + ++count);
                var txn = kv.txn().If(new Cmp(key, Cmp.Op.EQUAL, CmpTarget.value(before))).Then(Op.put(key, after, PutOption.DEFAULT));
                check(true, txn.commit().get(PATIENCE_SECONDS, SECONDS).isSucceeded());
                check(after, kv.get(key).get(PATIENCE_SECONDS, SECONDS).getKvs().get(0).getValue());
                WatchEvent event = events.poll(PATIENCE_SECONDS, SECONDS);
                check(after, event.getKeyValue().getValue());
                check(before, event.getPrevKV().getValue());
            }
            client.getLeaseClient().keepAliveOnce(lease).get(PATIENCE_SECONDS, SECONDS);
            client.getLeaseClient().revoke(lease).get(PATIENCE_SECONDS, SECONDS);
            System.out.println(line);
        }
    }

    static ByteSequence bytes(String text) {
        return ByteSequence.from(text, UTF_8);
    }

    static void check(Object wanted, Object found) {
        if (!wanted.equals(found)) {
            throw new AssertionError("wanted " + wanted + ", found " + found);
        }
    }
}
