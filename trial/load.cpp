// The outside measure: POSIX calls only, so the same program times any file system.
// Every byte written is a function of (seed, task), so every answer can be checked.
// See README.md beside this file.
#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <dirent.h>
#include <fcntl.h>
#include <functional>
#include <map>
#include <signal.h>
#include <string>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <vector>

using std::string;
using std::to_string;
using u64 = uint64_t;

constexpr size_t PAGE = 4 << 10, TILE = 64 << 10, LINE = 128, LARGEST_OUTPUT = 2 << 20;
constexpr u64 TILES_PER_TEXTURE = 4, READS_PER_TASK = 8, OPEN_TEXTURES = 100, TILES_PER_FRAME = 256;
constexpr u64 SEARCH_DIRS = 5, PLUGINS = 200, PLUGINS_PER_TASK = 4, OUTPUTS_KEPT = 4, REVIEW_ONE_IN = 10;
constexpr double HANG_S = 30;

struct Options {
    string workload, phase = "all", records, trace;
    std::vector<string> mounts;
    u64 procs = 0, nodes = 0, node = 0, textures = 4096, seed = 0, aligned = 0;
    double seconds = 10, rate = 0, at = 0, check_seconds = 600;
} opt;

// ---- what the workers record, in memory shared with the parent

struct Histogram {  // 3% wide buckets, from 0.1 microseconds
    std::atomic<u64> count[800];
    void add(double s) { count[std::clamp(int(std::log(s * 1e7 + 1e-9) / std::log(1.03)), 0, 799)]++; }
    double ms(double q) const {
        u64 total = 0, seen = 0;
        for (auto& c : count) total += c;
        for (int i = 0; total && i < 800; i++)
            if ((seen += count[i]) >= std::ceil(q * total)) return std::pow(1.03, i + 1) * 1e-4;
        return 0;
    }
};
enum Step { TASK, SEARCH, READ, MAP, APPEND, PUBLISH, REVIEW, STEPS };
const char* STEP_NAMES[] = {"task", "search", "read", "mmap", "append", "publish", "review"};
struct Totals { std::atomic<u64> ready, wrong, errors, missed, hung; std::atomic<double> start; }* totals;
struct alignas(64) Worker { u64 done, in_time, finished_cleanly; }* workers;
constexpr u64 SHARDS = 64;  // so that recording is not what is measured
Histogram (*waits)[STEPS];
u64 me;
struct Row { u64 node; double due, ran, queued, spent[STEPS]; } row, *rows;  // spent[TASK] is the wait to begin
std::atomic<u64>* row_count;
constexpr u64 MOST_ROWS = 1 << 20;

template <class T> T* shared(size_t n) {
    return (T*)mmap(nullptr, n * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}
double now() {
    timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}
void sleep_until(double s) {
    timespec t{time_t(s), long((s - std::floor(s)) * 1e9)};
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &t, nullptr);
}
template <class F> void timed(Step step, F f) {
    double t = now();
    f();
    waits[me % SHARDS][step].add(row.spent[step] = now() - t);
}
void wrong(const string& what) {
    if (totals->wrong++ < 5) fprintf(stderr, "WRONG: %s\n", what.c_str());
}
long must(long rc, const string& what) {  // a failed call ends its process
    if (rc >= 0) return rc;
    if (totals->errors++ < 5) fprintf(stderr, "error: %s: %s\n", what.c_str(), strerror(errno));
    _exit(1);
}

// ---- content

u64 mix(u64 x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}
enum Kind : u64 { TEXEL = 1, PIXEL, RESULT, PICK, GAP, EDGE, PLUGIN, SIZE, REVIEWER };
u64 key(Kind kind, u64 id) { return mix(mix(opt.seed * 16 + kind) + id); }
double uniform(Kind kind, u64 id) { return ((key(kind, id) >> 11) + 0.5) / double(1ull << 53); }
void fill(void* to, size_t bytes, u64 k) {
    for (size_t i = 0; i < bytes / 8; i++) ((u64*)to)[i] = k + i;
}
u64 buffer[LARGEST_OUTPUT / 8];
void expect(int fd, u64 offset, size_t bytes, u64 k, const string& path) {
    u64 differs = size_t(must(pread(fd, buffer, bytes, offset), path)) != bytes;
    for (size_t i = 0; i < bytes / 8; i++) differs |= buffer[i] ^ (k + i);
    if (differs) wrong(path + " at " + to_string(offset));
}
string line(u64 task) {
    string s = to_string(task) + " " + to_string(key(RESULT, task)) + " ";
    s.resize(LINE - 1, '.');
    return s + "\n";
}

// ---- the tree. Worker w runs on node w % nodes; its n-th task has the number n * procs + w.

string root(u64 node) { return opt.mounts[node % opt.mounts.size()] + "/" + opt.workload + "-" + to_string(opt.seed); }
string texture(const string& r, u64 t) { return r + "/assets/tex/" + to_string(t % 64) + "/" + to_string(t) + ".tx"; }
string search_dir(const string& r, u64 d) { return r + "/assets/lib/" + to_string(d); }
string plugin(const string& r, u64 d, u64 p) { return search_dir(r, d) + "/shader" + to_string(p) + ".so"; }
string frame(const string& r, u64 task) { return r + "/frames/" + to_string(task / TILES_PER_FRAME); }
string output(const string& r, u64 task) { return r + "/shot/" + to_string(task); }
size_t output_size(u64 task) { return key(SIZE, task) % 100 ? 16 << 10 : LARGEST_OUTPUT; }
// Tiles are 16 to 112 KiB and touch, so that neighbours on different nodes share a page.
struct Span { u64 offset, bytes; };
Span tile_span(u64 task) {
    auto edge = [&](u64 step) {
        u64 jitter = key(EDGE, task + step) % (48 << 10);
        return (task % TILES_PER_FRAME + step) * TILE + jitter - jitter % (opt.aligned ? PAGE : 8);
    };
    return {edge(0), edge(1) - edge(0)};
}
bool acknowledged(u64 task) { return task / opt.procs < workers[task % opt.procs].done; }
bool attempted(u64 task) {
    auto& w = workers[task % opt.procs];
    return task / opt.procs < w.done + !w.finished_cleanly;
}
u64 task_limit() {
    u64 most = 0;
    for (u64 w = 0; w < opt.procs; w++) most = std::max(most, workers[w].done + 1);
    return most * opt.procs;
}
void write_all(int fd, const void* data, size_t bytes, const string& path) {
    if (size_t(must(write(fd, data, bytes), path)) != bytes) errno = EIO, must(-1, "short write to " + path);
}
int create(const string& path) { return must(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY, 0644), path); }
char* map(int fd, size_t bytes, const string& path) {
    void* p = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    must(p == MAP_FAILED ? -1 : 0, path);
    return (char*)p;
}

// ---- the steps of a task

void search_plugins(const string& r, u64 task) {  // each is in the last directory searched
    for (u64 i = 0; i < PLUGINS_PER_TASK; i++) {
        u64 p = u64(std::pow(PLUGINS + 1.0, uniform(PLUGIN, task * PLUGINS_PER_TASK + i))) - 1;
        for (u64 d = 0; d < SEARCH_DIRS; d++) {
            struct stat st;
            bool found = stat(plugin(r, d, p).c_str(), &st) == 0;
            must(found || errno == ENOENT ? 0 : -1, plugin(r, d, p));
            if (found != (d == SEARCH_DIRS - 1) || (found && u64(st.st_size) != p)) wrong("stat of " + plugin(r, d, p));
        }
    }
}
u64 pick_texture(u64 id) {  // Zipf, s = 1, with a head that moves every ten seconds
    u64 rank = u64(std::pow(opt.textures + 1.0, uniform(PICK, id))) - 1;
    return (rank + u64((now() - totals->start) / 10) * 97) % opt.textures;
}
int open_to_read(const string& path) { return must(open(path.c_str(), O_RDONLY), path); }
void read_tile(int fd, u64 t, u64 id) {
    u64 tile = key(PICK, id) % TILES_PER_TEXTURE;
    expect(fd, tile * TILE, TILE, key(TEXEL, t * TILES_PER_TEXTURE + tile), "texture " + to_string(t));
}
void read_textures(const string& r, u64 task) {
    static struct { u64 texture; int fd; } held[OPEN_TEXTURES];
    for (u64 id = task * READS_PER_TASK; id < (task + 1) * READS_PER_TASK; id++) {
        u64 t = pick_texture(id);
        auto& slot = held[t % OPEN_TEXTURES];
        if (slot.fd && slot.texture != t) close(slot.fd), slot.fd = 0;
        if (!slot.fd) slot = {t, open_to_read(texture(r, t))};
        read_tile(slot.fd, t, id);
    }
}
void write_tile(const string& r, u64 task) {
    string path = frame(r, task) + ".img";
    constexpr size_t FRAME = (TILES_PER_FRAME + 1) * TILE;
    int fd = must(open(path.c_str(), O_CREAT | O_RDWR, 0644), path);
    struct stat st;
    must(fstat(fd, &st), path);
    if (size_t(st.st_size) < FRAME) must(ftruncate(fd, FRAME), path);
    char* p = map(fd, FRAME, path);
    auto [offset, bytes] = tile_span(task);
    fill(p + offset, bytes, key(PIXEL, task));
    must(msync(p + offset - offset % PAGE, bytes + offset % PAGE, MS_SYNC), path);
    munmap(p, FRAME);
    must(close(fd), path);
}
void expect_tile(const string& r, u64 task) {
    string path = frame(r, task) + ".img";
    int fd = open(path.c_str(), O_RDONLY);
    if (fd < 0 && errno == ENOENT) return wrong(path + " is missing");
    auto [offset, bytes] = tile_span(task);
    expect(must(fd, path), offset, bytes, key(PIXEL, task), path), close(fd);
}
int open_log(const string& path) { return must(open(path.c_str(), O_CREAT | O_WRONLY | O_APPEND, 0644), path); }
void log_task(const string& path, u64 task) {
    int fd = open_log(path);
    write_all(fd, line(task).data(), LINE, path);
    must(close(fd), path);
}
void publish(const string& r, u64 task) {
    string path = output(r, task), temporary = path + ".tmp";
    int fd = create(temporary);
    fill(buffer, output_size(task), key(RESULT, task));
    write_all(fd, buffer, output_size(task), temporary);
    must(fsync(fd), temporary);
    must(close(fd), temporary);
    must(rename(temporary.c_str(), path.c_str()), path);
    if (task >= OUTPUTS_KEPT * opt.procs) must(unlink(output(r, task - OUTPUTS_KEPT * opt.procs).c_str()), "unlink");
}
bool expect_output_if_there(const string& path, u64 task) {
    int fd = open(path.c_str(), O_RDONLY);
    if (fd < 0 && errno == ENOENT) return false;
    expect(must(fd, path), 0, output_size(task), key(RESULT, task), path), close(fd);
    return true;
}
// The shot's log names finished tasks: the work of the newest one from another node must be readable.
void review(const string& r) {
    int fd = open_to_read(r + "/log");
    struct stat st;
    must(fstat(fd, &st), "log");
    char tail[PAGE + 1] = {};
    size_t bytes = std::min<size_t>(st.st_size, PAGE);
    bytes -= bytes % LINE;  // a line may be on its way in
    size_t got = must(pread(fd, tail, bytes, st.st_size - st.st_size % LINE - bytes), "log");
    close(fd);
    if (got != bytes) return wrong("the log is shorter than its size");
    for (; bytes; bytes -= LINE) {
        u64 task = strtoull(tail + bytes - LINE, nullptr, 10);
        if (line(task) != string(tail + bytes - LINE, LINE)) return wrong("torn line at the end of the log");
        if (task % opt.procs % opt.nodes == me % opt.nodes) continue;
        expect_tile(r, task);
        if (!expect_output_if_there(output(r, task), task)) expect_tile(r, task + OUTPUTS_KEPT * opt.procs);  // whose task deletes it
        return;
    }
}

// ---- the checks afterwards

// A worker that failed may have lost what it had not fsynced, and may have half done one more task.
bool failed(u64 task) { return !workers[task % opt.procs].finished_cleanly; }

// Tasks [first, last) each wrote one line: none lost, doubled, torn or out of order.
void check_log(const string& path, u64 first, u64 last) {
    std::vector<uint8_t> seen(last - first);
    std::vector<u64> previous(opt.procs);
    if (FILE* f = fopen(path.c_str(), "r")) {
        char text[LINE + 1] = {};
        for (size_t n; (n = fread(text, 1, LINE, f));) {
            u64 task = strtoull(text, nullptr, 10);
            if (n != LINE || task < first || task >= last || !attempted(task) || line(task) != text)
                wrong("torn line in " + path);
            else if (seen[task - first]++ || task < previous[task % opt.procs])
                wrong("line doubled or out of order in " + path);
            else
                previous[task % opt.procs] = task;
        }
        fclose(f);
    }
    for (u64 task = first; task < last; task++)
        if (acknowledged(task) && !failed(task) && !seen[task - first]) wrong("line " + to_string(task) + " lost from " + path);
}
void check_listing(const string& path, const std::function<bool(u64)>& belongs) {
    std::vector<uint8_t> seen(task_limit());
    DIR* d = opendir(path.c_str());
    must(d ? 0 : -1, path);
    while (dirent* e = readdir(d)) {
        if (e->d_name[0] == '.') continue;
        char* rest;
        u64 task = strtoull(e->d_name, &rest, 10);
        if (task >= seen.size() || !attempted(task) || seen[task]++ || (!failed(task) && (*rest || !belongs(task))))
            wrong(string("unexpected name ") + e->d_name + " in " + path);
    }
    for (u64 task = 0; task < seen.size(); task++)
        if (belongs(task) && !failed(task) && !seen[task]) wrong(to_string(task) + " is missing from " + path);
}
bool output_is_kept(u64 task) { return acknowledged(task) && !attempted(task + OUTPUTS_KEPT * opt.procs); }
void check_frame(const string& r, u64 first) {
    for (u64 task = first; task < first + TILES_PER_FRAME; task++) {
        if (acknowledged(task)) expect_tile(r, task);
        string path = output(r, task);
        if (output_is_kept(task) && !expect_output_if_there(path, task) && !(failed(task) && expect_output_if_there(path + ".tmp", task)))
            wrong(path + " is missing");
    }
    check_log(frame(r, first) + ".log", first, first + TILES_PER_FRAME);
}

// ---- the workloads

constexpr u64 CHECKERS = 16;  // processes that check; as many prepare
struct Workload {
    bool needs_assets;
    std::function<void(const string& root, u64 task)> task;
    std::function<void(const string& root, u64 checker)> check;
};
const std::map<string, Workload> WORKLOADS = {
    {"render", {true,
        [](auto& r, u64 task) {
            timed(SEARCH, [&] { search_plugins(r, task); });
            timed(READ, [&] { read_textures(r, task); });
            timed(MAP, [&] { write_tile(r, task); });
            timed(PUBLISH, [&] { publish(r, task); });
            timed(APPEND, [&] { log_task(frame(r, task) + ".log", task), log_task(r + "/log", task); });
            if (key(REVIEWER, task) % REVIEW_ONE_IN == 0) timed(REVIEW, [&] { review(r); });
        },
        [](auto& r, u64 checker) {
            if (checker == 0) check_listing(r + "/shot", output_is_kept), check_log(r + "/log", 0, task_limit());
            for (u64 f = checker, end = task_limit(); f * TILES_PER_FRAME < end; f += CHECKERS) check_frame(r, f * TILES_PER_FRAME);
        }}},
    {"texture", {true,
        [](auto& r, u64 task) {
            u64 t = pick_texture(task);
            int fd = open_to_read(texture(r, t));
            read_tile(fd, t, task), close(fd);
        },
        [](auto&, u64) {}}},
    {"hotdir", {false,
        [](auto& r, u64 task) { must(close(create(output(r, task))), "close"); },
        [](auto& r, u64 checker) { if (checker == 0) check_listing(r + "/shot", acknowledged); }}},
    {"append", {false,
        [](auto& r, u64 task) {
            static int fd = open_log(r + "/log");
            write_all(fd, line(task).data(), LINE, "log");
        },
        [](auto& r, u64 checker) { if (checker == 0) check_log(r + "/log", 0, task_limit()); }}},
    {"counter", {false,
        [](auto& r, u64) {
            static auto word = (std::atomic<u64>*)map(must(open((r + "/counter").c_str(), O_RDWR), "counter"), 4096, "counter");
            ++*word;
            usleep(1000);
        },
        [](auto& r, u64) {
            u64 value = 0, least = 0, unsure = 0;
            must(pread(must(open((r + "/counter").c_str(), O_RDONLY), "counter"), &value, 8, 0), "counter");
            for (u64 w = 0; w < opt.procs; w++) least += workers[w].done, unsure += !workers[w].finished_cleanly;
            if (value < least || value > least + unsure) wrong("counter is " + to_string(value) + ", not " + to_string(least));
        }}},
};

// ---- the phases

std::vector<pid_t> spawn(u64 first, u64 end, u64 step, const std::function<void()>& body) {
    std::vector<pid_t> pids;
    for (me = first; me < end; me += step) {
        pid_t pid = must(fork(), "fork");
        if (!pid) body(), _exit(0);
        pids.push_back(pid);
    }
    return pids;
}
u64 reap(std::vector<pid_t> pids, double deadline) {  // returns how many had to be killed
    auto ended = [](pid_t pid) {
        int status = 0;
        if (!waitpid(pid, &status, WNOHANG)) return false;
        if (WIFSIGNALED(status) && totals->errors++ < 5) fprintf(stderr, "error: %s\n", strsignal(WTERMSIG(status)));
        return true;
    };
    for (; !pids.empty() && now() < deadline; usleep(100'000)) pids.erase(std::remove_if(pids.begin(), pids.end(), ended), pids.end());
    for (pid_t pid : pids) kill(pid, SIGKILL);
    return pids.size();
}

void prepare(const Workload& workload) {
    string r = root(0);
    for (auto dir : {"", "/assets", "/assets/tex", "/assets/lib", "/frames", "/shot"}) must(mkdir((r + dir).c_str(), 0755), r + dir);
    close(create(r + "/log"));
    int counter = create(r + "/counter");
    write_all(counter, buffer, 4096, "counter"), must(fsync(counter), "counter"), close(counter);
    if (!workload.needs_assets) return;
    for (int d = 0; d < 64; d++) must(mkdir((r + "/assets/tex/" + to_string(d)).c_str(), 0755), "tex");
    for (u64 d = 0; d < SEARCH_DIRS; d++) must(mkdir(search_dir(r, d).c_str(), 0755), "lib");
    for (u64 p = 0; p < PLUGINS; p++) {
        int fd = create(plugin(r, SEARCH_DIRS - 1, p));
        write_all(fd, buffer, p, "plugin"), must(fsync(fd), "plugin"), close(fd);
    }
    totals->hung += reap(spawn(0, CHECKERS, 1, [&] {
        for (u64 t = me; t < opt.textures; t += CHECKERS) {
            int fd = create(texture(r, t));
            for (u64 tile = 0; tile < TILES_PER_TEXTURE; tile++)
                fill(buffer, TILE, key(TEXEL, t * TILES_PER_TEXTURE + tile)), write_all(fd, buffer, TILE, "texture");
            must(fsync(fd), "texture"), close(fd);
        }
    }), now() + 900);
}

// With a rate, tasks arrive on a Poisson schedule and wait from when they were due;
// one that never got to start counts as having waited until the end.
void read_schedstat() {  // since the last time
    static int fd = open("/proc/self/schedstat", O_RDONLY);
    static u64 ran, queued;
    char text[99] = {}, *rest;
    must(pread(fd, text, sizeof text - 1, 0), "schedstat");
    u64 a = strtoull(text, &rest, 10), b = strtoull(rest, nullptr, 10);
    row.ran = (a - ran) * 1e-9, row.queued = (b - queued) * 1e-9, ran = a, queued = b;
}
void save_trace() {
    FILE* f = fopen(opt.trace.c_str(), "w");
    fputs("node due ran queued late search textures tile append publish review\n", f);
    for (Row* r = rows; r < rows + std::min<u64>(*row_count, MOST_ROWS); r++) {
        fprintf(f, "%lu %.6f %.6f %.6f", r->node, r->due, r->ran, r->queued);
        for (double s : r->spent) fprintf(f, " %.6f", s);
        fputs("\n", f);
    }
    fclose(f);
}
void work(const Workload& workload) {
    string r = root(me % opt.nodes);
    Worker& self = workers[me];
    for (totals->ready++; !totals->start;) usleep(50'000);
    double due = totals->start, end = due + opt.seconds;
    sleep_until(due);
    read_schedstat();
    for (u64 task = me;; task += opt.procs) {
        due = opt.rate ? due - std::log(uniform(GAP, task)) * opt.procs / opt.rate : now();
        if (due >= end) break;
        if (opt.rate && now() > end + 1) {
            totals->missed++, waits[me % SHARDS][TASK].add(now() - due);
            continue;
        }
        if (opt.rate) sleep_until(due);
        row = {me % opt.nodes, due}, row.spent[TASK] = now() - due;
        workload.task(r, task);
        double t = now();
        waits[me % SHARDS][TASK].add(t - due);
        read_schedstat(), rows[(*row_count)++ % MOST_ROWS] = row;
        self.done++, self.in_time += t <= end;
    }
    sleep_until(end + 1);  // thousands of processes exiting would slow those still at work
    self.finished_cleanly = 1;
}
void run(const Workload& workload) {
    auto pids = spawn(opt.node, opt.procs, opt.phase == "run" ? opt.nodes : 1, [&] { work(workload); });
    while (totals->ready < pids.size()) usleep(10'000);
    totals->start = std::max(opt.at, now() + 0.2);
    sleep_until(totals->start + opt.seconds);
    totals->hung += reap(pids, now() + HANG_S);
    if (!opt.trace.empty()) save_trace();
}

// Across machines, each node's record goes to a file, and `check` adds them up.
void for_each_record(const std::function<void(void*, size_t)>& f) {
    f(totals, 5 * sizeof(u64)), f(workers, opt.procs * sizeof(Worker)), f(waits, SHARDS * sizeof *waits);
}
void save_record() {
    int fd = create(opt.records + "/" + to_string(opt.node));
    for_each_record([&](void* p, size_t bytes) { write_all(fd, p, bytes, "record"); });
}
void load_records() {
    for (u64 node = 0; node < opt.nodes; node++) {
        FILE* f = fopen((opt.records + "/" + to_string(node)).c_str(), "r");
        must(f ? 0 : -1, "record of node " + to_string(node));
        for_each_record([&](void* p, size_t bytes) {
            for (u64 i = 0, x; i < bytes / 8 && fread(&x, 8, 1, f); i++) ((u64*)p)[i] += x;
        });
    }
}

void report(bool checked) {
    std::vector<u64> per_node(opt.nodes);
    u64 done = 0;
    for (u64 w = 0; w < opt.procs; w++) done += workers[w].in_time, per_node[w % opt.nodes] += workers[w].in_time;
    static Histogram all[STEPS];
    for (u64 s = 0; s < SHARDS; s++)
        for (int step = 0; step < STEPS; step++)
            for (int i = 0; i < 800; i++) all[step].count[i] += waits[s][step].count[i];
    printf(R"({"workload":"%s","nodes":%lu,"procs":%lu,"seed":%lu,"offered_per_s":%g,"per_s":%.1f,"p50_ms":%.3f,"p99_ms":%.3f,"max_ms":%.3f,)",
           opt.workload.c_str(), opt.nodes, opt.procs, opt.seed, opt.rate, done / opt.seconds, all[TASK].ms(.5), all[TASK].ms(.99), all[TASK].ms(1));
    for (int step = SEARCH; step < STEPS; step++)
        if (all[step].ms(1)) printf(R"("%s_p99_ms":%.3f,)", STEP_NAMES[step], all[step].ms(.99));
    printf(R"("slowest_node_share":%.2f,"missed":%lu,"errors":%lu,"hung":%lu,"wrong":%lu,"checked":%s})" "\n",
           done ? double(*std::min_element(per_node.begin(), per_node.end())) * opt.nodes / done : 0,
           totals->missed.load(), totals->errors.load(), totals->hung.load(), totals->wrong.load(), checked ? "true" : "false");
}

void parse(int argc, char** argv) {
    std::map<string, u64*> counts = {{"--procs", &opt.procs}, {"--nodes", &opt.nodes}, {"--node", &opt.node}, {"--textures", &opt.textures}, {"--seed", &opt.seed}, {"--aligned", &opt.aligned}};
    std::map<string, double*> reals = {{"--seconds", &opt.seconds}, {"--rate", &opt.rate}, {"--at", &opt.at}, {"--check-seconds", &opt.check_seconds}};
    std::map<string, string*> words = {{"--phase", &opt.phase}, {"--records", &opt.records}, {"--trace", &opt.trace}};
    bool understood = true;
    for (int i = 1; i < argc; i++) {
        string a = argv[i];
        if (a[0] != '-') opt.workload.empty() ? void(opt.workload = a) : opt.mounts.push_back(a);
        else if (i + 1 < argc && counts.count(a)) *counts[a] = strtoull(argv[++i], nullptr, 10);
        else if (i + 1 < argc && reals.count(a)) *reals[a] = atof(argv[++i]);
        else if (i + 1 < argc && words.count(a)) *words[a] = argv[++i];
        else understood = false;
    }
    if (!understood || !WORKLOADS.count(opt.workload) || opt.mounts.empty()) {
        fputs("usage: yardstick render|texture|hotdir|append|counter [--procs N] [--seconds S] [--rate PER_S]\n"
              "                 [--textures N] [--aligned 1] [--seed N] MOUNT...    (across machines: see README.md)\n", stderr);
        exit(2);
    }
    if (!opt.nodes) opt.nodes = opt.mounts.size();
    if (!opt.procs) opt.procs = opt.nodes;
    if (!opt.seed) opt.seed = mix(now() * 1e6) % 1'000'000'000;
}

int main(int argc, char** argv) {
    parse(argc, argv);
    totals = shared<Totals>(1), workers = shared<Worker>(opt.procs), waits = shared<Histogram[STEPS]>(SHARDS);
    rows = shared<Row>(MOST_ROWS), row_count = shared<std::atomic<u64>>(1);
    const Workload& workload = WORKLOADS.at(opt.workload);
    auto in = [](const char* phase) { return opt.phase == "all" || opt.phase.find(phase) != string::npos; };
    if (in("prepare")) prepare(workload);
    if (in("run") && !totals->errors && !totals->hung) run(workload);
    if (opt.phase == "run") save_record();
    if (opt.phase == "check") load_records();
    bool checked = true;
    if (in("check")) {
        sleep(2);  // lets the timed caches of less strict file systems run out
        auto check = [&] { workload.check(root(opt.mounts.size() - 1 - me % opt.mounts.size()), me); };
        checked = !reap(spawn(0, CHECKERS, 1, check), now() + opt.check_seconds);
        report(checked);
    }
    return totals->wrong || totals->errors || totals->hung || !checked;
}
