import java.io.*;
import java.net.*;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps values on the heap, and answers the `get` and `set` of memcached's protocol with a thread for each client. */
public class Store {
    static final ConcurrentHashMap<String, byte[]> values = new ConcurrentHashMap<>();

    public static void main(String[] arguments) throws IOException {
        var listener = new ServerSocket(Integer.parseInt(arguments[0]));
        while (true) {
            var client = listener.accept();
            new Thread(() -> serve(client)).start();
        }
    }

    @SuppressWarnings("deprecation")
    static void serve(Socket client) {
        try (client) {
            client.setTcpNoDelay(true);
            var in = new DataInputStream(new BufferedInputStream(client.getInputStream()));
            var out = new DataOutputStream(new BufferedOutputStream(client.getOutputStream()));
            for (String line; (line = in.readLine()) != null; out.flush()) {
                var words = line.split(" ");
                if (words[0].equals("set")) {
                    var value = new byte[Integer.parseInt(words[4]) + 2];
                    in.readFully(value);
                    values.put(words[1], value);
                    out.writeBytes("STORED\r\n");
                    continue;
                }
                var value = values.get(words[1]);
                if (value != null) {
                    out.writeBytes("VALUE " + words[1] + " 0 " + (value.length - 2) + "\r\n");
                    out.write(value);
                }
                out.writeBytes("END\r\n");
            }
        } catch (IOException | RuntimeException cutOff) {
            // The client connects again.
        }
    }
}
