import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;
import org.tikv.cdc.CDCClient;
import org.tikv.cdc.CDCConfig;
import org.tikv.common.TiConfiguration;
import org.tikv.common.TiSession;
import org.tikv.kvproto.Cdcpb.Event.Row;
import org.tikv.kvproto.Coprocessor.KeyRange;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Prints the rows and resolved timestamps that the unchanged Java client receives, until it is killed.
 *
 * <p>Arguments: PD_ADDRESSES CHECKPOINT_TS BOUND... Two consecutive bounds lie in one region, and get
 * a client of their own: after a failed stream, a client of several regions subscribes again from
 * the other regions' resolved timestamp, and so can skip rows. The client also ignores region errors.
 * So the program restarts one that fails or stalls from its last resolved timestamp, as a job would.
 */
public class ChangeDataCheck {
  static final long STALL_MILLIS = 4000;

  public static void main(String[] arguments) throws Exception {
    List<Thread> threads = new ArrayList<>();
    for (int index = 2; index + 1 < arguments.length; index++) {
      KeyRange range =
          KeyRange.newBuilder()
              .setStart(ByteString.copyFromUtf8(arguments[index]))
              .setEnd(ByteString.copyFromUtf8(arguments[index + 1]))
              .build();
      threads.add(new Thread(() -> followRange(arguments[0], range, Long.parseLong(arguments[1]))));
    }
    threads.forEach(Thread::start);
  }

  static void followRange(String addresses, KeyRange range, long checkpointTS) {
    String name = range.getStart().toStringUtf8();
    while (true) {
      // Closing a stalled client takes a minute, so it is abandoned.
      try {
        CDCClient client = new CDCClient(TiSession.create(TiConfiguration.createDefault(addresses)), range, new CDCConfig());
        client.start(checkpointTS);
        for (long deadline = System.currentTimeMillis() + STALL_MILLIS; System.currentTimeMillis() < deadline; ) {
          Row row = client.get();
          if (row != null) {
            System.out.printf("row %s %d %s %s %s %s%n", row.getKey().toStringUtf8(), row.getCommitTs(), row.getType(),
                row.getOpType(), formatValue(row.getValue()), formatValue(row.getOldValue()));
          } else if (client.getMinResolvedTs() > checkpointTS) {
            checkpointTS = client.getMinResolvedTs();
            deadline = System.currentTimeMillis() + STALL_MILLIS;
            System.out.printf("resolved %s %d%n", name, checkpointTS);
          }
        }
        System.out.printf("restart %s after a stall%n", name);
      } catch (Exception error) {
        System.out.printf("restart %s after %s%n", name, error.getClass().getSimpleName());
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
      }
    }
  }

  static String formatValue(ByteString value) {
    CRC32 checksum = new CRC32();
    checksum.update(value.toByteArray());
    return value.size() + ":" + checksum.getValue();
  }
}
