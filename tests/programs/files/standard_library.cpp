// What C++ programs do through their library: streams, std::filesystem, futures, timed waits and exceptions.
// build with: -std=c++17 -pthread
#include <mpi.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <set>

#include "cues.h"

namespace fs = std::filesystem;
using namespace std::chrono_literals;

static std::string contents(const fs::path &path) {
    std::ifstream file(path);
    file.exceptions(std::ios::failbit);
    return {std::istreambuf_iterator<char>(file), {}};
}

// Written aside, published by a rename, and kept for three steps.
static void publish(const fs::path &top, int step) {
    fs::create_directories(top / "draft/fields");
    fs::copy_file(top / "log", top / "draft/fields/log");
    fs::create_symlink("fields/log", top / "draft/latest");
    fs::resize_file(top / "draft/latest", step % 97);
    fs::rename(top / "draft", top / std::to_string(step));
    fs::remove_all(top / std::to_string(step - 3));
}

static std::string survey(const fs::path &top) {
    std::set<fs::path> paths{fs::recursive_directory_iterator(top), {}};
    std::string seen;
    for (const auto &path : paths) {
        try {
            seen += path.string() + std::to_string(fs::file_size(path));
            seen += contents(path);
        } catch (const fs::filesystem_error &) {
            seen += "folder";
        }
    }
    return seen;
}

static bool waits_its_time() {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    auto begun = std::chrono::steady_clock::now();
    std::condition_variable().wait_for(lock, 1ms, [] { return false; });
    return std::chrono::steady_clock::now() - begun >= 1ms;
}

int main(int count, char **arguments) {
    int rank, level, steps = std::stoi(arguments[1]);
    MPI_Init_thread(&count, &arguments, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    std::ios::sync_with_stdio(false);
    fs::path top = "rank." + std::to_string(rank);
    fs::create_directory(top);
    std::ofstream log(top / "log");
    for (int step = 0; step < steps; step++) {
        auto waited = std::async(std::launch::async, waits_its_time);
        std::async(std::launch::async, publish, top, step).get();
        unsigned long digest = std::hash<std::string>()(survey(top)) + waited.get(), all;
        log << step << ' ' << digest << '\n';
        if (step % 5 == 0) log.flush();
        for (int wait = 0; wait < (2 * step > steps ? 40 : 1); wait++) pace();
        MPI_Allreduce(&digest, &all, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) std::cout << "step " << step << ' ' << all << std::endl;
    }
    return MPI_Finalize();
}
