import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.tikv.common.TiConfiguration;
import org.tikv.common.TiSession;
import org.tikv.common.util.Pair;
import org.tikv.kvproto.Kvrpcpb.KvPair;
import org.tikv.shade.com.google.protobuf.ByteString;

/**
 * Ingests rows with the unchanged Java client and reads them back.
 *
 * <p>Arguments: PD_ADDRESSES txn|raw ROUND_COUNT ROW_COUNT MAX_ATTEMPTS. The client does not repeat
 * a failed write, so the program repeats the round, as an application would.
 */
public class IngestCheck {
  public static void main(String[] arguments) throws Exception {
    boolean isRaw = arguments[1].equals("raw");
    int roundCount = Integer.parseInt(arguments[2]), rowCount = Integer.parseInt(arguments[3]);
    int maxAttempts = Integer.parseInt(arguments[4]);
    for (int round = 0; round < roundCount; round++) {
      String prefix = arguments[1] + round + "/";
      List<Pair<ByteString, ByteString>> rows = makeRows(prefix, rowCount);
      for (int attempt = 1; ; attempt++) {
        TiConfiguration configuration =
            isRaw ? TiConfiguration.createRawDefault(arguments[0]) : TiConfiguration.createDefault(arguments[0]);
        try (TiSession session = TiSession.create(configuration)) {
          System.out.println("ingesting " + prefix);
          ByteString start = ByteString.copyFromUtf8(prefix);
          if (isRaw) {
            session.createRawClient().ingest(rows);
            verifyRows(rows, session.createRawClient().scanPrefix0(start));
          } else {
            session.createKVClient().ingest(rows);
            verifyRows(rows, session.createSnapshot().scanPrefix(start));
          }
          System.out.println("verified " + prefix + " in attempt " + attempt);
          break;
        } catch (RuntimeException error) {
          if (attempt == maxAttempts) {
            throw error;
          }
          System.out.println("failed " + prefix + ": " + error);
          Thread.sleep(500);
        }
      }
    }
    System.exit(0);
  }

  /** The values are short, in TiKV's default column family, and in kvbridge's chunks. */
  static List<Pair<ByteString, ByteString>> makeRows(String prefix, int rowCount) {
    Random random = new Random(prefix.hashCode());
    List<Pair<ByteString, ByteString>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      byte[] value = new byte[index % 1000 == 999 ? 20_000 : 1 + random.nextInt(400)];
      random.nextBytes(value);
      rows.add(Pair.create(ByteString.copyFromUtf8(String.format("%s%08d", prefix, index)), ByteString.copyFrom(value)));
    }
    return rows;
  }

  /** Throws an Error, which no attempt catches, for a wrong answer. */
  static void verifyRows(List<Pair<ByteString, ByteString>> expectedRows, Iterator<KvPair> actualRows) {
    for (Pair<ByteString, ByteString> expected : expectedRows) {
      KvPair actual = actualRows.hasNext() ? actualRows.next() : KvPair.getDefaultInstance();
      if (!actual.getKey().equals(expected.first) || !actual.getValue().equals(expected.second)) {
        throw new AssertionError("row " + expected.first.toStringUtf8() + " is missing or has another value");
      }
    }
    if (actualRows.hasNext()) {
      throw new AssertionError("unexpected row " + actualRows.next().getKey().toStringUtf8());
    }
  }
}
