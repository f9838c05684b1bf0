-- Builds the environment of scripts, and returns compile_script and run_script.
-- The argument maps "library.name" to the functions that are written in Java.
local host, json_null = ...

local SOURCE_NAME = "@user_script"
local SOURCE_CHUNK_BYTES = 1024
local MAX_ERROR_STACK_LEVEL = 16
local MAX_UNPACK_INDEX = 2 ^ 30
-- A longer list does not fit the memory limit, but # can return more for a sparse table.
local MAX_LIST_LENGTH = 2 ^ 22

-- Java cannot raise a Lua error, which is a longjmp. It enables this hook instead.
local take_error = host["host.take_error"]
debug.sethook(function() error(take_error(), 0) end, "", 2 ^ 30)

-- lua_pcall creates this message after its protection has ended, so that must allocate nothing.
debug.getregistry().interned_message = "error in error handling"

local globals = { bit = {}, cjson = { null = json_null }, cmsgpack = {}, struct = {} }
for name in string.gmatch([[
  _VERSION assert error getmetatable ipairs math next pairs rawequal select
  setmetatable string table tonumber tostring type
]], "%S+") do
  globals[name] = _G[name]
end
globals.redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  replicate_commands = function() return true end,
}
globals.server = globals.redis

local match = string.match
for qualified_name, host_function in pairs(host) do
  local library_name, name = match(qualified_name, "(.+)%.(.+)")
  if library_name ~= "host" then globals[library_name][name] = host_function end
end

-- get_error_text(value: any) -> string?
local function get_error_text(value)
  local text = type(value) == "table" and rawget(value, "err")
  return type(text) == "string" and text or nil
end

-- finish_call(handler: function, succeeded: boolean, ...: any) -> boolean, ...any
local function finish_call(handler, succeeded, ...)
  if succeeded then return true, ... end
  return false, (select(2, pcall(handler, (...))))
end

-- unwrap_error(value: any) -> any
local function unwrap_error(value) return get_error_text(value) or value end

function globals.pcall(...) return finish_call(unwrap_error, pcall(...)) end

-- The original would run the handler inside the hook, where nothing can interrupt it.
function globals.xpcall(callee, handler) return finish_call(handler, pcall(callee)) end

-- The original's count of results overflows for distant indexes.
function globals.unpack(list, first_index, last_index)
  local first = tonumber(first_index) or 1
  local last = tonumber(last_index) or type(list) == "table" and #list or 0
  if not (math.abs(first) < MAX_UNPACK_INDEX and math.abs(last) < MAX_UNPACK_INDEX) then
    error("too many results to unpack", 2)
  end
  return unpack(list, first_index, last_index)
end

-- The other options would change the collector for later scripts.
function globals.collectgarbage(option)
  if option == nil or option == "collect" or option == "count" or option == "step" then
    return collectgarbage(option)
  end
  error("bad argument #1 to 'collectgarbage' (expected 'collect', 'count' or 'step')", 2)
end

-- These four would loop in C without a call or an allocation, at which a timeout takes effect.
local rep, sort, insert, remove = string.rep, table.sort, table.insert, table.remove
local function is_less(left, right) return left < right end
function string.rep(text, count) return rep(text, text == "" and tonumber(count) and 0 or count) end
function table.sort(list, comparator) return sort(list, comparator or is_less) end

-- check_shift(list: any, position: any)
local function check_shift(list, position)
  local length = type(list) == "table" and #list or 0
  local index = tonumber(position) or 0
  -- An index beyond the end shifts nothing, unless it overflows an int.
  if not (length <= MAX_LIST_LENGTH and index >= -MAX_LIST_LENGTH and index < 2 ^ 31 - 1) then
    error("position or list length out of bounds", 3)
  end
end

function table.insert(list, ...)
  if select("#", ...) > 1 then check_shift(list, ...) end
  insert(list, ...)
end

function table.remove(list, position)
  if position then check_shift(list, position) end
  return remove(list, position)
end

local gsub, find_next = string.gsub, host["host.find_next"]
function string.gsub(subject, pattern, replacement, max_count)
  if type(replacement) == "table" then
    return gsub(subject, pattern, function(key) return replacement[key] end, max_count)
  end
  return gsub(subject, pattern, replacement, max_count)
end

function string.gmatch(subject, pattern)
  local offset = 0
  local function advance_offset(next_offset, ...)
    offset = next_offset or offset
    return ...
  end
  return function() return advance_offset(find_next(subject, pattern, offset)) end
end
string.gfind = string.gmatch
string.dump = nil
getmetatable("").__metatable = false

-- Scripts reach shared tables only through empty proxies.
local proxies, targets_by_proxy = {}, {}

function globals.rawget(source, key) return rawget(targets_by_proxy[source] or source, key) end

function globals.rawset(target, ...)
  if targets_by_proxy[target] then error("Attempt to modify a readonly table", 2) end
  return rawset(target, ...)
end

-- create_proxy(target: table) -> table
local function create_proxy(target)
  proxies[#proxies + 1] = setmetatable({}, {
    __index = target,
    __newindex = function() error("Attempt to modify a readonly table", 2) end,
    __metatable = false,
  })
  targets_by_proxy[proxies[#proxies]] = target
  return proxies[#proxies]
end

-- are_proxies_empty() -> boolean. False after a raw write, such as table.insert.
local function are_proxies_empty()
  for index = 1, #proxies do
    if next(proxies[index]) ~= nil then return false end
  end
  return true
end

for name, value in pairs(globals) do
  if type(value) == "table" then globals[name] = create_proxy(value) end
end
globals._G = create_proxy(globals)
setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

-- format_error(value: any) -> string. It may run inside the hook, so it calls no script code.
local function format_error(value)
  local text = get_error_text(value)
    or "ERR " .. (type(value) == "table" and "unknown error" or tostring(value))
  for level = 2, MAX_ERROR_STACK_LEVEL do
    local frame = debug.getinfo(level, "Sl")
    if frame and frame.source == SOURCE_NAME then
      return text .. " script: on " .. SOURCE_NAME .. ":" .. frame.currentline .. "."
    end
  end
  return text
end

-- compile_script(source: string) -> function | string (the error message)
local function compile_script(source)
  local offset
  -- The leading space rules out bytecode. A timeout takes effect between chunks.
  local function read_chunk()
    offset = offset and offset + SOURCE_CHUNK_BYTES or 0
    return offset == 0 and " " or string.sub(source, offset - SOURCE_CHUNK_BYTES + 1, offset)
  end
  -- The parser has had use-after-free bugs that need a collection while it runs.
  collectgarbage("stop")
  local script, message = load(read_chunk, SOURCE_NAME)
  collectgarbage("restart")
  return script and setfenv(script, globals._G) or message
end

-- run_script(script: function, keys: table, arguments: table)
--   -> reusable: boolean, succeeded: boolean, result: any
local function run_script(script, keys, arguments)
  globals.KEYS, globals.ARGV = keys, arguments
  local succeeded, result = xpcall(script, format_error)
  globals.KEYS, globals.ARGV = false, false
  return are_proxies_empty(), succeeded, result
end

return compile_script, run_script
