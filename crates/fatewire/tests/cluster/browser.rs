//! Headless Chromium, driven through its debugging pipe.

use crate::harness::{Cluster, wait_until};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Stdio};

/// The command that starts Chromium. Its sandbox is off because it refuses to run as root. Name resolution is disabled,
/// so the browser can reach only the cluster.
const LAUNCH: &str = "exec chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage --no-first-run \
    --no-proxy-server --disable-background-networking --disable-component-update --window-size=1440,1200 \
    --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --user-data-dir=browser --remote-debugging-pipe \
    3<&0 4>&1 >/dev/null 2>&1";

/// JavaScript that scrolls an element into view and returns its centre. From then on, `missed` records whether the
/// mouse was pressed or released outside it. The check uses the selector, so a redraw that replaces the element does
/// not count as a miss.
const AIM: &str = "selector => {
    const target = document.querySelector(selector);
    target.scrollIntoView({ block: 'center' });
    window.missed = false;
    document.onmousedown = document.onmouseup = event => { window.missed ||= !event.target.closest(selector) };
    document.documentElement.onclick = event => { if (window.missed) { event.preventDefault(); event.stopPropagation() } };
    const { x, y, width, height } = target.getBoundingClientRect();
    return width > 0 && { x: x + width / 2, y: y + height / 2 };
}";

/// A browser with one tab.
pub struct Browser {
    child: Child,
    answers: BufReader<ChildStdout>,
    tab: Option<Value>,
    serial: u64,
}

impl Browser {
    pub fn start(cluster: &Cluster) -> Self {
        let mut shell = cluster.program("sh");
        let mut child =
            shell.args(["-c", LAUNCH]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut browser = Self { child, answers, tab: None, serial: 0 };
        let target = browser.call("Target.createTarget", json!({ "url": "about:blank" }))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({ "targetId": target, "flatten": true }));
        browser.tab = Some(attached["sessionId"].take());
        browser.call("Runtime.enable", json!({}));
        browser
    }

    /// Calls a method of the debugging protocol. An exception in the page fails the test.
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.serial += 1;
        let mut request = json!({ "id": self.serial, "method": method, "params": params });
        for tab in self.tab.iter() {
            request["sessionId"] = tab.clone();
        }
        let sent = write!(self.child.stdin.as_ref().unwrap(), "{request}\0");
        loop {
            let mut bytes = Vec::new();
            self.answers.read_until(0, &mut bytes).unwrap();
            assert!(sent.is_ok() && bytes.pop() == Some(0), "chromium has ended, or is not installed; see .ci/run");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            assert_ne!(message["method"], "Runtime.exceptionThrown", "{message}");
            if message["id"] == self.serial {
                return message["result"].take();
            }
        }
    }

    /// Loads a page afresh.
    pub fn open(&mut self, url: &str) {
        for url in ["about:blank", url] {
            self.call("Page.navigate", json!({ "url": url }));
        }
    }

    /// The value of a JavaScript expression, or null if it has none yet.
    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({ "expression": expression, "returnByValue": true }))["result"]["value"]
            .take()
    }

    /// The text of the first element that matches, or none if there is no such element.
    pub fn text(&mut self, selector: &str) -> String {
        let found = self.evaluate(&format!("document.querySelector({}).textContent", json!(selector)));
        found.as_str().unwrap_or_default().to_owned()
    }

    /// The text of the first element that matches, once it contains `wanted`.
    #[track_caller]
    pub fn wait_text(&mut self, selector: &str, wanted: &str) -> String {
        let mut text = String::new();
        wait_until(&format!("{selector} to say {wanted:?}"), || {
            text = self.text(selector);
            text.contains(wanted)
        });
        text
    }

    /// Gives the tab a phone's screen.
    pub fn shrink_to_phone(&mut self) {
        let screen = json!({ "width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": true });
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    /// Replaces the text of an input, as typing would.
    #[track_caller]
    pub fn type_into(&mut self, selector: &str, text: &str) {
        self.evaluate(&format!("(it => (it.focus(), it.select()))(document.querySelector({}))", json!(selector)));
        self.call("Input.insertText", json!({ "text": text }));
    }

    /// Clicks with the mouse, on the middle of an element.
    #[track_caller]
    pub fn click(&mut self, selector: &str) {
        self.click_slowly(selector, |_| ());
    }

    /// Like `click`, but runs `meanwhile` while the mouse button is down.
    ///
    /// The page is live, so the element may move from under the mouse. Such a click is swallowed, and made again.
    #[track_caller]
    pub fn click_slowly(&mut self, selector: &str, mut meanwhile: impl FnMut(&mut Self)) {
        let aim = format!("({AIM})({})", json!(selector));
        wait_until(&format!("a click on {selector}"), || {
            let at = self.evaluate(&aim);
            let mouse = |kind| json!({ "type": kind, "x": at["x"], "y": at["y"], "button": "left", "clickCount": 1 });
            if at["x"].is_number() {
                self.call("Input.dispatchMouseEvent", mouse("mousePressed"));
                meanwhile(self);
                self.call("Input.dispatchMouseEvent", mouse("mouseReleased"));
            }
            at["x"].is_number() && self.evaluate("window.missed") == false
        });
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = rustix::process::kill_process_group(
            rustix::process::Pid::from_child(&self.child),
            rustix::process::Signal::KILL,
        );
        let _ = self.child.wait();
    }
}
