import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Four threads each keep a table of records, and read and replace them unevenly. Usage: Records COUNT PASSES */
public class Records {
    static long[] make(SplittableRandom random) {
        return random.longs(100 + random.nextInt(200), 0, 1 << 20).toArray();
    }

    static long keep(int seed, int count, int passes) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, long[]> table = new HashMap<>();
        for (int key = 0; key < count; key++) table.put("key" + key, make(random));
        long sum = 0;
        for (int turn = 0; turn < passes * count; turn++) {
            String key = "key" + (int) (count * Math.pow(random.nextDouble(), 16));
            sum = 31 * sum + Arrays.hashCode(turn % 4 == 0 ? table.put(key, make(random)) : table.get(key));
        }
        for (int key = 0; key < count; key++) sum = 31 * sum + Arrays.hashCode(table.get("key" + key));
        return sum;
    }

    public static void main(String[] arguments) {
        int count = Integer.parseInt(arguments[0]) / 4, passes = Integer.parseInt(arguments[1]);
        long[] sums = IntStream.range(0, 4).parallel().mapToLong(seed -> keep(seed, count, passes)).toArray();
        System.out.println(Arrays.toString(sums));
    }
}
